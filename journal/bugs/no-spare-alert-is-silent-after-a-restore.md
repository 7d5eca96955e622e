# The alert for no validator to spare is silent after a restore

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** Three of five validators had rejoined after a restore. `WeirNoValidatorToSpare` stayed silent, though the loss of one more stopped all writes.

**Cause:** `weir_voters` counted only those that had rejoined, while writes [need a majority of all](restored-cluster-acks-on-a-minority.md).

**Fix:** The status and the metric give the count of which writes need a majority, as their descriptions already said. The rule is unchanged.

**Cost:** A script can no longer tell from `voters` how many have rejoined.

**Test:** `TestARestoredClusterCommitsOnlyOnAMajorityOfItsValidators`, which fails without the fix.
