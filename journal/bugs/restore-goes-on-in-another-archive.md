# A restored cluster went on in another archive

It was found by a black-box test by a model that had not written the code.

## How it showed

After a restore from a moved archive, the cluster uploaded to the old location. A second restore lost all 30 of its writes.

## Cause

The restore kept the saved setting, and never learnt which location it had read.

## Fix

`Archive.SettingAt` gives the new epoch that location. The recipients are the saved ones if they match the archive, and otherwise those of the keys that opened it. If neither match, the archive shows `wrong_key`, which holds retention.

## Test

`TestARestoredClusterGoesOnInTheArchiveThatItCameFrom`, which failed before the fix. `TestARestoredLogTakesTheKeysOfTheArchiveThatItCameFrom` covers imports.

## Cost

A cluster that is restored from a temporary copy must be given its archive again, with `--replace`.
