# A follower with a full disk held up `weir write` (mended in part)

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** With one follower of three behind, a third of the commands stalled for 3 s, and failed under a shorter `--wait`. Release 0.3.0 had none of that.

**Cause:** A command [asked where the log ends](held-first-copy-commits-after-a-cancellation.md) until a write's answer had shown that no proxy hides resends, and so always before its first. Such a follower takes writes at once, and waits 3 s before it refuses that question.

**Fix:** `/v1/info` has `Weir-From` too. The command, which begins by asking that, asks for the log's end only if the answer was relayed. In the first case, none of 45 commands now fails or stalls, with no proxy or with the shipped HAProxy.

**What stays open:** The wait behind a silent proxy, or with validators of 0.3.0, where an outbox's sparse transfers meet it too. A follower that is behind and one with no leader are both silent for those 3 s. Giving up sooner would let writes leave in an outage, where they can never again be cancelled.

**Test:** `TestWeirWriteAsksForNothingThatAValidatorWhichIsBehindCannotTell` failed without it. `test/known/bugs/write-waits-for-a-follower-that-is-behind.py` shows what stays.

**Cost:** One header on that route. If a command's first answer is direct and a later one relayed, as in the midst of an upgrade, a refusal there gives exit code 4.

## Its test today

The command no longer asks for the log's end, behind any proxy. `TestAWriteThroughAProxyWaitsForNoOtherAnswer` fails if it sends anything but `/v1/info` and its writes.
