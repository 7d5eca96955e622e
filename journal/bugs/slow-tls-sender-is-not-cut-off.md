# A slow sender was not cut off on a used TLS connection

Found by a black-box test by a model that had not written the code.

## How it showed

After one request, a client took 45 s to send a second in one TLS record, and its write committed.

## Cause

A request's 10 s began with its first byte of plain text, and an unfinished record yields none.

## Fix

They now begin with the first byte on the socket. Under fasthttp that byte sets the read deadline. In the rounds, a sweep every 2 s ends a connection whose record has taken 10 s.

## Test

`TestATLSRecordThatNeverEndsIsCutOffOnAUsedConnection`, which failed in both forms without the fix.

## What else was weighed

Passing such a connection from the rounds to fasthttp would do that for every record that comes in two packets.

## Cost

A client that sends a TLS key update on an idle connection, and then nothing for 10 s, loses that connection.
