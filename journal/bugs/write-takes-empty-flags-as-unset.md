# An empty flag counted as one that was not given

Found by a black-box test by a model that had not written the code.

## How it showed

With an unset variable, `weir write --id "$ID"` wrote its record at each rerun, and `--file "$FILE"` wrote nothing, both with exit code 0.

## Cause

Each command took the empty string for the flag's absence, unless it had a check of its own.

## Fix

Every flag that takes a value refuses an empty or blank one, in the one place that prepares all commands. The separate checks are gone.

## Test

`TestNoFlagOfAnyCommandTakesAnEmptyValue`, which walks the tree of commands.

## What else was weighed or tried

A check after parsing would miss an empty item of a repeated flag.

## Cost

A script that passed an empty value for the default must leave the flag out.
