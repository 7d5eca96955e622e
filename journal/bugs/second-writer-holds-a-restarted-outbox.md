# A second writer held up a restarted outbox

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** After 100,000 writes under its name, a restarted outbox needed 40 minutes to check its folder.

**Cause:** The search had lost its limit, and made one request for each of the other writer's records.

**Fix:** The outbox asks with an ID that no UUIDv7 can be, which names its tag, and the validator passes over other IDs. A new field would have been refused by validators of 0.3.0, which take this for an ordinary ID. The script's outbox now sends after 0.1 s.

**Test:** `TestAStartDoesNotAskAboutEachWriteOfAnotherWriter` failed without it.

**Cost:** Against validators of 0.3.0 the search is still slow.

## Its test today

A start no longer checks its folder against the log. Only the upgrade of a folder that 0.4.0 had left unchecked still searches. `TestAnUpgradedFolderDoesNotPayWhatWaitsInAnotherOldOne` starts two other folders of one gateway, and fails at any search.
