# `weir init`, run again, overwrote the operator's CA bundles

**Found** by a black-box test by a model that had not written the code.

**How it showed.** With the operator's own CA in `ca.crt`, a second `weir init`, or `--add`, put Weir's back, and the validator could not start.

**Cause.** The step that writes only missing files began by writing every bundle.

**Fix.** It writes only the missing ones. It cost nothing.

**Test.** `TestLayingOutAgainKeepsTheOperatorsBundles`. The first script passes.
