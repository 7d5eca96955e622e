# A large write never committed through a follower on a thin link

**Found** by a black-box test by a model that had not written the code.

**How it showed.** Over 4 Mbit/s, each of ten attempts at a write of 256 KiB was answered `leader_lost`.

**Cause.** The leader closes a session that is silent for an election timeout. The write took 0.6 s to arrive, and nothing of the session could pass it.

**Fix.** The transport already reports that a long message is arriving. The sequencer now counts that as hearing the session.

**Cost.** A session behind a long message keeps its credit until that has arrived.

**Test.** `TestALargeWriteCommitsThroughAThinFollower`, in the simulation, failed without the fix. In the first script the first attempt commits.
