# Small cancellations filled the outbox

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** In an outage, a few hundred cancellations of 40 bytes made an outbox that held 4% of its limit answer `outbox_full`.

**Cause:** To cancel a transfer that the sender held, it gave back up to 8,192 claims and took them again, which wrote about 280 kB of journal.

**Fix:** After a cancellation the sender claims 64 transfers a call, and eight times as many after each call that succeeds. The script's 400 cancellations now leave 5 MiB of files.

**Test:** `TestCancellingWhatTheSenderHoldsTakesLittleDisk` failed without it.

**Cost:** Two more round trips before a backlog is at full speed again after such a cancellation.
