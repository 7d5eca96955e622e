# Ctrl-C with `--grpc` often exited with 1

Found by a black-box test by a model that had not written the code.

## How it showed

About a quarter of interrupted reads did.

## Cause

gRPC's error for a cancelled call does not wrap `context.Canceled`.

## Fix

A request that fails once its context has ended returns that context's error too.

## Test

`TestAnInterruptedCallWrapsItsContextsError`.

## What else was weighed or tried

Mapping gRPC's code in the command would not help other programs.

## Cost

None.
