# A retired key could find later writes, and test guesses at their payloads

Found twice by black-box tests by models that had not written the code. The second find was `revoked-key-still-probes-records`.

## How it showed

After a rotation, the old key sent writes under the ID of one that the new key had signed. It got `conflict` and the position for a wrong payload, and `committed` for the right one.

## Cause

The leader judged a key only for new IDs, so that a retry would always get its position.

## Fix

For a retired key, the leader now reads which key signed the record (`sequencer/retired.go`). If it is a later one, the answer is `retired_key`, as for an unused ID. What that key or an earlier one signed still gets its position.

So `retired_key` no longer shows that the ID had not committed under a newer key. It never ruled out that it would, and the clients keep such an entry in doubt.

## Test

`TestARetiredKeyLearnsNothingOfALaterKeysRecords`, which fails without the fix. The simulation checks that no key is denied a record of its own. Both scripts now pass.

## What is left, and why

Trimmed records have [a file of their own](retired-key-confirms-a-trimmed-write.md).

A lookup takes time that an unused ID may be spared, so an answer's timing can still hint that an ID is in use. So can an ordered request, in the moment between a write's proposal and its application.

## Cost

A retry under a retired key reads its record, on the workers that look IDs up.

## Its test today

`TestARetiredKeyLearnsNothingOfAnyID` demands `retired_key` for a right guess, a wrong one and an unused ID alike.
