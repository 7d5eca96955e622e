# In a rush after a restore, voids outlast the wait for them, and a cancelled transfer is paid (open)

Found by a black-box test by a model that had not written the code.

One outbox had 15,001 voids to send again, at about 215 a second. The other's wait ended first, and it paid a transfer that had been answered `cancelled`. The first then names it in the notice `OVERTAKEN`. The wait has since doubled, so the script has twice the voids.

Cause: the wait is a fixed time (`outbox/yield.go`), while voids keep the gateway's pace. An outbox cannot see how far another has got.

Three cures were weighed, and none was built:

- Leaving a rush out of the wait stops every outbox with a backlog for the whole rush, also where it is its gateway's only one.
- An outbox could commit a marker in each turn until its voids are through. Readers would then see records that nobody asked for.
- A report could say that its outbox is still sending voids again, and a check-in could answer whether another of the gateway says so. That seems right, but changes the signed report, both transports and the validators' gossip.

## Test

`test/known/bugs/rush-outlasts-the-wait-for-voids.py` shows it.
