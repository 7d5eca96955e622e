# A leader whose link slows by degrees keeps the lead

**Found** as a known gap, and shown by a black-box test by a model that had not written the code. [One ranking of leaders](../one-ranking-of-leaders.md) fixed it.

**How it shows.** In a rush, the leader's link is narrowed in four steps. The rate falls from 932 writes a second to 224, and stays there, though two voters have good links.

**Cause.** Followers [shun a leader](../a-leader-on-a-thin-link.md) whose link queues. Flow control takes the narrower link for lower capacity, and keeps the queue short.

**The attempt that failed.** The leader handed over once a rush had committed under half of its term's best rate for 10 s, if neither the voters' disks nor their distance explained the delay. The script then passed, with 548 writes a second. But it [unseated healthy leaders too](handover-to-a-slow-follower.md), and was undone.

**What a fix needs.** A queue on the leader's link and one on every follower's look the same from the leader. Only traffic between the followers could tell them apart, and their idle links show nothing of their width.

## Its test today

`TestASlowLeaderGivesWayOnce` narrows the leader's link in four steps.
