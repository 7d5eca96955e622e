# `weir tail --consumer` saved its cursor past records that were still in its pipe

A model that had not written the code noted it as a lead.

## How it showed

The command printed into a pipe whose reader had read nothing. Its shard showed no lag, so those records were lost when the reader died.

## Cause

A page counted as applied once it was written, and a pipe holds 64 KiB.

## Fix

On Linux, a page is applied only once the pipe is empty. What the reader has taken into a buffer of its own cannot be seen.

## Test

The script of this name.

## Cost

The command prints at most one page ahead of its reader.
