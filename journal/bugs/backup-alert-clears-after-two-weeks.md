# The backup's alert cleared itself two weeks after a restore

**Found** in a reading of the rules by a model that had not written them. It was not run against a live Prometheus.

**How it showed.** A restore sets the backed-up position to 0, and retention then waits for a new backup. If none was ever taken, `WeirBackupStopped` stopped firing after two weeks, while the disks went on filling.

**Cause.** The rule told a restored log from one that never had a backup by two weeks of the metric's history.

**Fix.** Validators export `weir_retention_waits_for_backup`, and the rule fires for as long as that is 1. The history still serves a log whose retention has been told not to wait.

**Test.** A new case in `deploy/alerts_test.yaml` fails with the old rule. `TestAlertsForAStoppedBackup` holds the rule against real validators.
