//go:build extras

package operations

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/cli/crosscheck"
	"github.com/weirlog/weir/internal/operator/folder"
)

func equalJSON(a, b any) bool {
	textA, errA := json.Marshal(a)
	textB, errB := json.Marshal(b)
	return errA == nil && errB == nil && bytes.Equal(textA, textB)
}

func TestVerifyFindsWhatWasPlantedInABackup(t *testing.T) {
	inEachFormat(t, func(t *testing.T, s *site, dir string) {
		s.write(1000)
		s.trim(600, 0)
		for range 3 { // each leaves a closed file
			s.backUp(dir)
			s.write(200)
		}
		s.backUp(dir)

		shortened, rotten := s.copyOf(dir), s.copyOf(dir)
		s.must(os.Remove(s.recordFiles(shortened)[1]))
		_, positions := s.damageBackup(rotten, 810)
		lost, flipped, lostIDs := "is missing", "fails its hash", "the object ids/"
		if s.oldBackups {
			lost, flipped, lostIDs = "may have lost something", positions+" fails its checksum", "IDs of trimmed records are missing or damaged"
		}
		s.refused(lost, "verify", shortened)
		s.refused(lost, "restore", shortened, "--drill", filepath.Join(t.TempDir(), "drill"))
		s.weir("backup", shortened)
		s.weir("verify", shortened)

		if s.refused(flipped, "verify", rotten); !s.oldBackups {
			s.refused(s.objectWith(dir, 810), "verify", rotten)
		}
		s.must(flipBit(s.idFiles(rotten)[0], 100))
		s.refused(lostIDs, "verify", rotten)
		if mended := weirJSON[backup.Result](s, "backup", rotten, "--repair"); mended.Repaired != 2 && !s.oldBackups { // which are converted instead
			t.Fatalf("the repair gave %+v", mended)
		}
		s.weir("verify", rotten)
		s.restore(rotten, s.ledger)
		s.checkRetries(s.last())
		s.checkLog(0)

		s.must(s.Stop(s.context(), 0))
		s.spoilSignature(s.DataDir(0), 777)
		s.must(s.Restart(0))
		s.awaitVoters(0)
		forged := t.TempDir()
		s.backUp(forged)
		s.refused("position 777 has a bad signature", "verify", forged)
	})
}

func TestAnOldBackupThatCannotBeMendedIsLeftAsItIs(t *testing.T) {
	t.Parallel()
	s, dir := startWithOldBackups(t)
	for range 4 {
		s.write(200)
		s.backUp(dir)
	}
	s.trim(700, 0)
	s.must(os.Remove(s.files(dir, "log-segment-*")[1]))
	before := s.files(dir, "[ils]*-*")
	s.refused("new folder", "backup", dir)
	s.checkBackedUp(0)
	if after := s.files(dir, "[ils]*-*"); !slices.Equal(before, after) {
		t.Fatalf("the files went from %v to %v", before, after)
	}
	if output := s.weir("restore", dir, "--config", s.wiped(), "--salvage"); !strings.Contains(output, "begins after position 800") {
		t.Fatalf("the salvage did not reach the backup's end:\n%s", output)
	}
}

// wiped stops and empties the first validator, and returns its configuration.
func (s *site) wiped() string {
	s.t.Helper()
	s.must(s.Wipe(0))
	return s.ConfigPath(0)
}

func TestVerifyFindsAValidatorThatDiffers(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	stop := s.load()
	s.awaitWrites(1500)
	if verdict := weirJSON[crosscheck.Verdict](s, "verify", "--cluster"); verdict.Compared < 1500 || len(verdict.Validators) != 3 {
		t.Fatalf("under load the comparison gave %+v", verdict)
	}
	stop()
	s.checkLog(2)

	s.must(s.Stop(s.context(), 2))
	if verdict := weirJSON[folder.Verdict](s, "verify", s.DataDir(2)); verdict.Signatures != s.last() || verdict.Lookups == 0 {
		t.Fatalf("of %d records, the check gave %+v", s.last(), verdict)
	}
	s.refused("v3 was not compared", "verify", "--cluster", "--timeout", "1s")

	s.spoilSignature(s.DataDir(2), 42)
	s.refused("position 42 has a bad signature", "verify", s.DataDir(2))
	s.must(s.Restart(2))
	s.awaitVoters(0, 1, 2)
	s.refused("position 42 differs: v1, v2 against v3", "verify", "--cluster")
	s.weir("verify", "--cluster", "--from", "43")
}

func TestVerifyFindsAValidatorThatStartsLate(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 2}) // so that neither can be spared to fetch its log again
	stop := s.load()
	s.awaitWrites(1500)
	stop()
	s.weir("retention", "--max-age", "30d", "--remember-ids", "forever")
	s.must(s.Stop(s.context(), 1))
	s.must(errors.Join(os.Remove(s.files(s.DataDir(1), "log-segment-*")[0]), os.Remove(s.files(s.DataDir(1), "log-first-*")[0])))
	s.must(s.Restart(1))
	s.await(1, "it starts late", func(status api.Status) bool { return status.Ready && status.FirstPosition > 1 })
	s.refused("but v1 still holds the records from 1 on", "verify", "--cluster")
}

func TestVerifyFindsDamageInWhatAValidatorDerives(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.write(1500)
	const times = "times-0000000000000000"
	s.awaitFile(times)
	s.awaitFile(firstRun)
	s.must(s.Stop(s.context(), 0))
	s.weir("verify", s.DataDir(0))
	s.must(flipBit(filepath.Join(s.DataDir(0), times), 20))
	s.refused(times+" fails its checksum", "verify", s.DataDir(0))
	for _, path := range s.files(s.DataDir(0), firstRun) {
		s.must(os.Truncate(path, 10))
	}
	s.refused("a file of the ID index cannot be opened", "verify", s.DataDir(0))
}
