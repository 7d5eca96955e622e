# A leader whose link slowed by degrees kept the lead

**Found** as a known gap, and shown by a black-box test by a model that had not written the code.

**How it showed.** In a rush, the leader's link was narrowed in four steps. The rate fell from 932 writes a second to 224, and stayed there, though two voters had good links.

**Cause.** Followers [shun a leader](a-leader-on-a-thin-link.md) whose link queues. Flow control took the narrower link for lower capacity, and kept the queue short.

**Fix.** The leader hands over once three things have held for 10 s (`leader/slowdown.go`). Gateways are being held to their shares. Both the writes and the bytes that commit are under half of the term's best. And the commit delay is over four times what the voters' disks and distance explain. The short queue makes that handover quick.

**What was weighed.** An idle link shows nothing of its width, so the leader cannot know that a successor is better. Going by the term's own best bounds the harm: if every link is as slow, the successor has seen no better, and stays. So a link that was slow before the term's first rush still needs `weir leader move`.

**Cost.** One needless handover if every link, or every validator's cores, slow down alike in a rush.

**Test.** `TestALeaderWhoseLinkSlowsByDegreesHandsOverOnce` fails without the fix. In the first script the lead moves, and 548 writes commit a second. The rest is given up so that the slow voter can catch up.
