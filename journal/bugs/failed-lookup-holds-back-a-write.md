# Behind a proxy that failed lookups, `weir write --wait 0` never wrote

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy passed writes, and answered lookups with 502 or not at all. The command always exited with 3, having sent nothing. With the default wait it took up to 36 s.

**Cause:** [Five failed questions for the log's end hold writes back](unanswered-scout-strands-old-ids.md), and each command counted from zero.

**Fix:** That protects only IDs that may be old. So it now applies to an outbox, and to a command that may be a rerun and is allowed to wait. Any other asks once, and then sends unless there is no leader.

**Test:** `TestAWriteThatIsTriedOnceGetsThroughAProxyThatFailsLookups` failed without it.

**Cost:** Behind a silent proxy that fails the question, a write that then fails too is in doubt, where it had stayed unsent. A possible rerun still waits out five tries.

## Its test today

The command no longer asks for the log's end, behind any proxy. `TestAWriteThroughAProxyWaitsForNoOtherAnswer` fails if it sends anything but `/v1/info` and its writes.
