package leader

import "time"

// A backup's report is the one command that needs no admin token, so it must never crowd the others out.
const (
	// MaxBackupReports is how many may be under way at a validator, or at the leader.
	MaxBackupReports = maxCommands / 4
	// At this rate, reports take a minute to push a ticket out of the state's memory of past commands.
	backupReportsPerSecond = 4
)

func (c *command) reportsBackup() bool { return c.decoded != nil && c.decoded.ReportBackup != nil }

func (l *Leader) takesBackupReport(now time.Time) bool {
	underWay := 0
	for _, c := range l.commands {
		if c.reportsBackup() {
			underWay++
		}
	}
	for _, w := range l.withheld {
		if w.reportsBackup() {
			underWay++
		}
	}
	return underWay < MaxBackupReports && l.backupReports.AllowN(now, 1)
}
