# Replacing a leaked CA could change nothing

**Found** by a black-box test by a model that had not written the code.

**How it showed.** An earlier replacement had stopped before its last step, and the folder then leaked. All three steps exited with 0, and left the leaked CA as the only one.

**Cause.** `add-ca` made no CA while two were listed, so that it could be repeated, and printed the same words.

**Fix.** It then still writes the bundles, which finishes an interrupted run, but fails and says that it made no CA.

**Weighed.** Making a third CA at each repeat would use up the four endorsements by which old clients keep connecting.

**Cost.** A script that repeats `add-ca` now sees it fail.

**Test.** The test of a replacement in `layout_test.go` now demands the error from the repeat. The first script passes.

## Its test today

That test is `TestCARotatesWithNoRestartAndNoOutage`.
