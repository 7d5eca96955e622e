# Over gRPC, an empty payload was printed as `null`

Found by a black-box test by a model that had not written the code.

## How it showed

`weir read --json --grpc` printed what `--format jsonl` rejects.

## Cause

Protobuf gives nil for empty bytes.

## Fix

A record that is not trimmed always has a payload, if an empty one.

## Test

`TestAnEmptyPayloadIsNotTakenForAMissingOne`.

## What else was weighed or tried

Mending only the printer would leave it to other programs.

## Cost

None.
