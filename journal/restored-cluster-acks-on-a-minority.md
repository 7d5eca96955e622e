# A restored cluster acknowledged writes on a minority

It was found by a black-box test by a model that had not written the code.

## How it showed

Three of five validators had rejoined after a restore, and one of them stopped. The other two acknowledged a write, and it was gone with their disks.

## Cause

Writes resumed once the voters were a majority of the members, and then needed only a majority of those voters.

## Fix

The change of members that lets writes resume also gives each absent member an empty seat among Raft's voters, unless the voters' majority is large enough without. The change that promotes or removes the member takes its seat away. The leader works this out, and the entry is an ordinary change of Raft's configuration, so old logs and older validators apply it as before.

## Test

`TestARestoredClusterCommitsOnlyOnAMajorityOfItsMembers`, which failed before the fix.

## What was tried

Waiting for more members would have broken the promise of writes with a majority. Seats in the roster would have needed a new field, and a change to how entries are applied.

## Cost

With three of five rejoined, the loss of one stops writes, as it does after two lost disks. A leader of release 0.3.0 does not take seats away; the next newer one does.
