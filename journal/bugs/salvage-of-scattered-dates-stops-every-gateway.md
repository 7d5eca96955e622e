# A salvage of scattered dates stopped every gateway for weeks

Found by a model that had not written the code, before any release had it.

## How it showed

Forty IDs were dated at scattered times of the next ten weeks, and a backup lost them. A plain `--salvage` succeeded. Every new write then got `too_old` for 46 days, and no command could lift that.

## Cause

A summary joins its nearest intervals, so one span ran from the present to a distant ID. The salvage barred it without asking.

## Fix

A salvage refuses if one bar would stop new writes for over ten minutes. `--accept-too-old` sets the bar, and `--accept-doubles` alone leaves that span open and prints it. The same goes for a gateway's limit from a backup of the first format. No rule can do both, since nothing that is left tells a retry from a new write of that date.

## Test

`TestALongBarNeedsAChoice` and the script.
