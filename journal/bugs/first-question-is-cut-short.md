# `weir write --wait 3s` failed where its first question took 1.8 s

**Found by:** A black-box test by a model that had not written the code, as a lead. We reproduced it with three proxies that each delayed `/v1/info`.

**How it showed:** The command exited with 3 after 3 s, though one question and the write would have fitted.

**Cause:** To [get past a paused validator](write-outwaits-its-wait.md), each endpoint had half of the time that was left. The question was then given up, so none was ever answered.

**Fix:** At that moment the client asks the next endpoint too, and keeps waiting for the first. It goes on with the one that answers. The command now commits after 1.9 s, and still after 1.6 s if it begins at a paused validator.

**Test:** `TestAFirstCallThatFitsItsDeadlineIsNotCutShort` failed without it.

**Cost:** A slow first call can have its question open at several endpoints.
