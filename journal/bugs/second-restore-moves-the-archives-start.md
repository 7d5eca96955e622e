# A second restore moved the archive's start

A black-box test by a model that had not written the code saw it once, and the model that fixed it found the steps.

## How it showed

An archive had begun after a trim. A restore with `--all-history` gave it the earlier records, and a second, plain restore of that backup took them out of its newest manifest again. Reads of them got `trimmed`.

## Cause

The second epoch went on from the manifest that the backup named, unless the newest one reached further. Their starts were not compared.

## Fix

It also prefers the newest if that starts earlier, and joins its own log.

## Test

The script, which showed the bug before the fix.

## Cost

None.
