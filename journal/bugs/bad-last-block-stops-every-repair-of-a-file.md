# A bad last block stopped every repair in its file

**Found** by a black-box test by a model that had not written the code.

**How it showed.** A record and the last sector of a closed segment went bad. The record was never repaired, and nothing said why.

**Cause.** The repair appended a new footer, which was a write to part of the bad block, and failed.

**Fix.** A bad block that holds no entry is first written whole, with zeros. One that holds an entry waits for the repair of that entry.

**Cost.** None.

**Test.** `TestABadBlockThatHoldsOnlyAFooterStopsNoRepair` fails without it. The first script, on ext4, passes.
