package server

import (
	"context"
	"strings"
	"time"

	"github.com/weirlog/weir/internal/base/call"
)

const (
	checkFolderEvery = 500 * time.Millisecond
	// A folder of very many files is checked less often, so as to take a hundredth of the time.
	checkFolderRest = 100
)

// holdsData picks the files that the next start would miss. The others hold only
// space, are half written, or were set aside as unusable.
func holdsData(name string) bool {
	for _, prefix := range []string{"log-segment-", "log-first-", "state-", "ids-"} {
		if strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return false
}

// watchFolder stops the validator once its folder has lost a file. The next start
// then knows what is missing, and fetches it from the peers.
func (l *loop) watchFolder(folder Folder) {
	for pause := checkFolderEvery; l.runsAfter(pause); {
		began := time.Now()
		if err := folder.Check(); err != nil {
			call.Do(context.Background(), l.Queue, func() { l.node.Fail(err) })
			return
		}
		pause = min(max(checkFolderEvery, checkFolderRest*time.Since(began)), time.Minute)
	}
}
