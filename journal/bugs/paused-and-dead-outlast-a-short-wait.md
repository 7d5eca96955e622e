# One paused validator and one dead one used up a short `--wait`

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** With one of five validators paused and another down, some runs of `weir write --wait 2s` failed.

**Cause:** While [its first question was open](first-question-is-cut-short.md) at the paused one, the client asked the dead one too. It then waited a second before it asked a third.

**Fix:** It asks the next as soon as an added question fails. All 160 commands of the finder's script then committed.

**Test:** `TestAFirstCallWithLittleTimeGetsPastAPausedValidatorAndADeadOne` failed without it.

**Cost:** It brought [another bug](added-questions-are-spent-at-once.md), which is fixed.
