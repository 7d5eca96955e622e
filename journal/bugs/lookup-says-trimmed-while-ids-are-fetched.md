# A lookup says `trimmed` while the validator fetches IDs

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A stopped follower lost its oldest file, and the log was trimmed past it. For about 0.1 s after its start, a lookup of an ID from that file got 410 `trimmed` with no position, in 5 runs of 5.

**Cause:** The index could not read the lost records, and `Reader.Lookup` reported that failure as a trim.

**Fix:** Every failure of the index is now `repairing`, so the client asks another validator. It costs nothing.

**Test:** `TestALookupIsRefusedWhileTheIndexLacksTrimmedIDs`, which fails without the fix.
