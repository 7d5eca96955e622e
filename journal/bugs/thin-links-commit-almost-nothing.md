# With every link at 0.5 Mbit/s, nine validators commit almost nothing (open)

**Found** while [a leader on a thin link](../a-leader-on-a-thin-link.md) was mended, and shown by a black-box test by a model that had not written the code. It is open.

**How it shows.** The lead changes every few seconds, and 1.4 writes commit a second. The link has room for eight copies of 30.

**Cause.** By calculation, a leader's pulses, heartbeats and grants come to about 9 KB a second for each follower, and its link has 7.8 for each. So the link queues before any entry is on it, and the followers shun the leader or refuse writes.

**What was tried.** Each was run once, with no condition on it, to see the most that it could give.

| Change | Writes a second |
| --- | --- |
| None | 1.4 |
| A quarter of the pulses | 3.0 |
| That, and a grant with no receipts only every 200 ms | 3.9 |

The script asks for 10. In both the lead still changed about ten times, and most followers refused writes as `catching_up`. Flow control's smallest window is 6 KB, and eight copies of that hold such a link for 0.8 s. That is over the lag at which a leader is shunned.

**What a fix needs.** The pulses, the heartbeats, the smallest window and the limits on lag would all have to follow the link's width. Those also set how soon a dead leader is replaced, so neither change was kept.

## Its test today

`test/known/bugs/thin-links-commit-almost-nothing.py`, which is expected to fail.
