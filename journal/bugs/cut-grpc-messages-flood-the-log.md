# Cut gRPC messages flooded the log

Found by a black-box test by a model that had not written the code.

## How it showed

Two stray bytes after each of 100,000 messages made 9.8 MB of error lines in under 2 s.

## Cause

gRPC gives that failure no status, and the handler took every such error for the validator's own.

## Fix

A failure to read a request is the client's, and is not logged. The line for an unexpected failure now comes ten times, and then once in ten seconds, over both gRPC and HTTP. gRPC has already sent its own status by then, so the client does not see `malformed`.

## Test

`TestAMessageThatIsCutShortIsTheClientsFault` fails without it. The script is `test/known/fixed/cut-grpc-messages-flood-the-log.py`.

## Cost

The log may lack the cause of a failure that closely follows ten others.
