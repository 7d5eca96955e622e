package bulk

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
)

// CheckOldRuns fails while the gateway has a run that release 0.4.0 or an earlier one left unfinished here.
// Its user was told to repeat the command, which under new IDs would write the committed lines again.
func CheckOldRuns(log api.LogID, gateway string) error {
	folder := filepath.Join(cli.StateDir(), log.String()+"-"+gateway)
	files, _ := os.ReadDir(folder) // no run of this user began in a folder that it could not read
	for _, file := range files {
		if first, isRun := strings.CutSuffix(file.Name(), ".run"); isRun {
			return cli.Usagef("an earlier release left a run of this gateway unfinished, and a new job would write its lines again.\n"+
				"To finish it, write its input with --id %s in place of any --job and --created.\n"+
				"After that, or to give it up, delete %s", first, filepath.Join(folder, file.Name()))
		}
	}
	return nil
}
