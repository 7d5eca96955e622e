# After a salvage, an outbox's check of its folder took minutes

**Found by:** The outbox's own check under random faults, in seed 7207 of 96.

**How it showed:** An outbox with some `lost` transfers started after a salvage, and had sent nothing 90 s later.

**Cause:** To learn whether the log held a transfer that seemed unsent, it searched from just below the first. The search stopped at each later record of the folder, and a validator rations searches. Finding [renewed IDs](old-copy-misses-a-renewed-transfer.md) had added those records to the walk. We read this from the code and the outbox's status, and did not trace the run.

**Fix:** At the first such record, the outbox looks up the few unsent transfers below it, and searches on from the next one above.

**Test:** `TestAStartDoesNotSearchPastEachRecordThatHasOvertakenAnUnsentTransfer` failed without it.

**Cost:** Two lookups for each unsent transfer that a record has overtaken.

## Its test today

A start no longer checks its folder against the log. Only the upgrade of a folder that 0.4.0 had left unchecked still searches. `TestAnUpgradedFolderDoesNotPayWhatWaitsInAnotherOldOne` starts two other folders of one gateway, and fails at any search.
