# The backup's alert went by one sample from 26 hours before

**Found** by a model that had not written the rules, with `promtool` on made-up series. It was not run against a live Prometheus.

**How it showed.** With no backup running, `WeirBackupStopped` cleared 26 hours after a gap in the metrics, for as long as that gap had lasted. It also fired after a restore and a good new backup.

**Cause.** The rule compared the backup's end with the log's end of exactly 26 hours before. That sample may be missing, or from an epoch whose positions were given up.

**Fix.** It takes the last sample that is at least so old, from up to two weeks. A second reader found that zeros, from validators that had no log open, did the same as a gap, so those are left out. A backup of an epoch that is under 26 hours old counts as new enough.

**Test.** Three new cases in `deploy/alerts_test.yaml` each failed before their part of the fix.

**Cost.** The rule looks back in steps of 15 minutes, so it can fire that much later. Steps of five minutes made the rules' test half again as slow.

## Its test today

The cases are "a backup that has stopped stays in alert a day after a gap in the metrics", "a backup that has stopped stays in alert a day after no validator had its log open" and "a restore gives up many positions, and only one backup follows it".
