# `weir write` renewed a line that was trimmed between a proxy's two copies

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy resent a committed line without saying so. Between the two copies, `weir trim` removed that very record. The second copy got `too_old`, and the command wrote the line again under a new ID.

**Cause:** The client believed a first answer of `too_old` through any proxy.

**Fix:** It believes one only if the log had [passed the position that it names](relayed-transfer-is-still-renewed.md) before the line left. Doubting every one would have stopped each long pipe at its first old ID. The outbox goes by the same rule.

**Test:** `TestALineThatIsTrimmedBetweenAProxysCopiesGetsNoNewID` failed without it.

**Cost:** Behind a silent proxy, a line needs a person if a later ID commits and is forgotten within about a second before it leaves.

## Its test today

`weir write` now [derives its IDs from the job's name](../write-jobs.md), and never renews one. `TestAJobBeyondTheHorizonStopsInDoubt` demands exit code 4 and no new record once a committed line is `too_old`.
