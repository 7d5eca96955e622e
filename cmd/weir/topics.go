package main

import (
	_ "embed"

	"github.com/spf13/cobra"
)

var (
	//go:embed help/scenario-keys.txt
	scenarioKeys string
	//go:embed help/report-keys.txt
	reportKeys string
)

// helpTopics are the pages of "weir help" that belong to no command.
func helpTopics() []*cobra.Command {
	return []*cobra.Command{
		{Use: "scenario-keys", Short: "Every key of a scenario for weir bench", Long: scenarioKeys},
		{Use: "report-keys", Short: "Every figure in a report of weir bench", Long: reportKeys},
	}
}
