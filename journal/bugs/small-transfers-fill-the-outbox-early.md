# Small transfers filled the outbox at 56% of its limit

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** One caller put 20-byte transfers one at a time, and each committed. The outbox answered `outbox_full` at 56% of `--max-size`.

**Cause:** [The bound on its files](files-outgrow-the-limit.md) refused at seven quarters of the limit. A lone transfer leaves about 290 bytes of changes in a journal, which its payload then holds on the disk.

**Fix:** When the files take one and a half times the limit, the outbox copies the payloads of each sparse journal into the present one, and the next checkpoint deletes the old file. It moves no row that the sender may hold. That also frees cancelled payloads.

**Test:** `TestSparseJournalsNeitherFillTheOutboxEarlyNorLosePayloads` failed in both forms without it. It cuts the power as it goes, and at the end has a restore call for every payload.

**Cost:** Only a crowded outbox does any of this. It then reads the books of four journals a second, and writes the moved payloads again.
