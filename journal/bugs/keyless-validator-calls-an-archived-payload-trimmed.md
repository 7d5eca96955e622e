# A validator without the key called an archived payload trimmed

A model that had not written the code noted it as a lead.

## How it showed

With the archive's key on two validators of three, 10 of 30 equal lookups printed `(trimmed)`, and the rest the payload.

## Cause

[The fix for reads](one-keyless-validator-calls-the-archive-gone.md) left lookups out, so a validator still answered those from its own settings.

## Fix

A lookup with a token that needs the archive gets `repairing` there, by the same rule as a read, and the client asks another. That goes for a forgotten ID too, which got `too_old`. A gateway's signed lookup is unchanged.

## Test

`TestAValidatorWithoutTheArchivesKeySendsReadersOn`, and the script of this name.

## Cost

While no validator with the key is in reach, such a lookup fails, where it gave the position.
