# `weir dev` hung after a validator was removed

**Found** by a black-box test by a model that had not written the code.

**How it showed.** Run again on the same folder, it printed nothing for a minute.

**Cause.** It waited for every validator that it had started to take writes, and a removed one never does.

**Fix.** It stops waiting for one that says that it has been removed. It cost nothing.

**Test.** `TestWritesSurviveAKillAndASecondRun` now removes a validator and resumes a third time. The first script passes.
