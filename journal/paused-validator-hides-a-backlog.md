# A validator that resumes from a pause takes an old check-in for new

**Found by:** A black-box test by a model that had not written the code. **It is open.**

**How it shows:** An idle outbox behind nginx checks in at a follower that is paused. It then reports a backlog elsewhere, and is killed. The follower resumes after 4 s, and the status says that nothing waits there. The finder saw it in 7 of 12 runs.

**Cause, by reading:** The check-in has lain in the follower's socket, and nothing marks it as old. A report is dated when it is handled, so it replaces the later ones.

**What could fix it:** [The fix for resent check-ins](resent-check-in-hides-a-backlog.md) does not reach it. Reports would need a number that rises, which changes their format and the message between validators. We tried no code for that.

**Test:** `test/known/bugs/paused-validator-hides-a-backlog.py` shows it in some runs.
