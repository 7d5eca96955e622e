# Cancelled payloads took an outbox's files past twice its limit

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** With nine transfers in ten cancelled, the files took 357 MiB under a limit of 64 MiB.

**Cause:** One kept payload holds on to a whole journal, and only kept payloads were counted.

**Fix:** The store measures its files at each checkpoint, and the outbox refuses new transfers once they take seven quarters of the limit. We considered moving the kept payloads, but the sender holds copies of rows, with the places of their payloads, while it waits for answers.

**Test:** `TestCancelledPayloadsDoNotTakeTheFilesPastTwiceTheLimit` failed without it.

**Cost:** An outbox with many cancellations, or with tiny payloads put one at a time, can be full under its limit. A start opens each file once for its size. Files may take 64 MiB whatever the limit.
