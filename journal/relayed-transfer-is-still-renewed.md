# A relayed transfer can still be renewed (open)

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy hid a resend whose first copy had committed, and the log was trimmed while the outbox was suspended. The transfer was paid again under a new ID: after a `DELETE` of a later one, just after another renewal, and as the resend after a restore.

**Cause:** [The fix](relayed-transfer-is-renewed-and-doubled.md) doubts a relayed row only if another writer's ID hides it. A trimmed ID of the folder's own hides it too, the leave to renew outlasts the search that gave it, and an undone row does not note a relayed refusal.

**Fix:** None yet. That fix is the only attempt, and it missed these forms.

**Also considered:** Never renewing a row that has had a relayed refusal in this epoch should close all three, and is the next thing to try. Behind a sound but silent proxy, more transfers would then end `too_old`.

**Test:** `test/known/bugs/relayed-transfer-is-still-renewed.py` shows it.

**Cost:** Nothing.
