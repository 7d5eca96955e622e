# A new Kafka group skipped the archive after the keyless validators restarted, or in an upgrade

Found by a black-box test by a model that had not written the code.

## How it showed

Only v3 had the key. Groups that first joined while it was down after a restart of all, or still ran 0.5.0, began at the trim point.

## Cause

The Kafka port took a member that it had not heard for one with no key.

## Fix

The log [lists the holders](absent-member-is-taken-for-a-key-holder.md). Below level 5, a new group and a fetch at offset 0 wait while their start depends on a silent member, and the validator logs its name.

## Test

`TestKafkasClientsAreSentOnlyToValidatorsWithTheArchivesKey`, and the script of this name. With `--upgrade` the script does not pass: the groups skip nothing, but wait until the holder of the key is upgraded.

## What else was weighed or tried

Nothing else.

## Cost

During an upgrade of a trimmed log with an encrypted archive, those clients wait at a keyless validator until every member or a holder is upgraded.
