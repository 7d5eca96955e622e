# A voter on a snapshot of its disk erases acknowledged writes

**Found** as a known gap, and shown by a black-box test by a model that had not written the code. The loss has no fix. What follows it is mended in part.

**How it showed.** Twenty writes committed on two validators of three. One of them went back to a snapshot, and started beside the third, while the other holder was down. The writes were gone, in the same epoch. When the holder returned, it served its records and the others theirs, at the same positions, and nothing raised an alarm.

**Why the loss has no fix.** Take a second history, in which the two stop at the moment of the snapshot, and the holder dies for good. Their disks hold the same bytes in both, and they hear the same messages. In the second they are a healthy majority, which must elect a leader and commit. So they do in the first.

**What is mended.** A validator that finds that a member has applied other entries now remembers it, and tells that member, which may have applied too little to see it. Each ignores the other, so neither folder is overwritten. One that is outside a working majority serves no records. The status says `FORKED`, and `WeirLogForked` fires, until that member is removed or has rejoined with an empty folder.

**What is left.**

- A holder that was killed before it stored the commit index cannot know that its last entries were acknowledged, and they are replaced.
- A validator forgets a fork when it restarts, and serves reads with a `min_position` until it meets the other side again.

**Cost.** One field in the pulse, which 0.3.0 ignores.

**Tests.** `TestAValidatorThatHasMetAForkServesNoRecords` and `TestAlertsForAFork`. The first script still fails for the loss, but the holder no longer serves its side.

**A second look.** The argument stands, and covers every kind of counter or note: the two were not running while the writes committed, or have forgotten it, so nothing of theirs can record it. To refuse an election until an absent voter is heard would end the loss, and break the promise that any majority serves. To acknowledge only once the absent voter holds a note would break the promise that a minority may be down.

The refusal of reads once began a tick after the status showed the fork, and `TestAValidatorThatHasMetAForkServesNoRecords` met that gap on a loaded machine. Both now begin together.

The argument needs the holder to be out of reach. One that was running, but far away, could be outrun too, and [that form is fixed](snapshot-outruns-a-far-peers-warning.md).

A fork in which both sides held the same term [now shows too](fork-in-one-term-goes-unseen.md).
