# A lookup from before the archive's start failed while the key's holder was down

Found by a black-box test by a model that had not written the code. No release has it.

## How it showed

The one validator with the archive's key was down. A lookup with a token got `repairing`, though its record had been trimmed before the archive began.

## Cause

[A fix](keyless-validator-calls-an-archived-payload-trimmed.md) sent every lookup of a trimmed record on to a validator with the key.

## Fix

A record from before the archive's start is answered with its position, as any validator would.

## Test

The script of this name.

## Cost

None. For a record that the archive holds, such a lookup still fails until a holder is back. The gateway's own signed lookup gives the position meanwhile.
