//go:build extras

package operations

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
)

func TestNoAddressIsTakenForAFolder(t *testing.T) {
	t.Parallel()
	s, dir, here := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	s.write(20)
	s.backUp(dir)
	weirHere := func(args ...string) (output []byte, code int) {
		cmd := exec.CommandContext(s.context(), clustertest.Binary(t), args...)
		cmd.Dir, cmd.Env = here, append(os.Environ(), "WEIR_PROFILE="+s.ProfilePath())
		output, _ = cmd.CombinedOutput()
		return output, cmd.ProcessState.ExitCode()
	}
	for name, why := range map[string]string{
		"gs://vault/weir": "is an address", here + "/gs://vault": "is an address", `\\nas\weir`: "is an address",
		"vault:weir": "remote place", "ops@nas:/srv/weir": "remote place", "~/weir": "expanded",
	} {
		for _, command := range [][]string{
			{"backup", "--rely"}, {"verify"}, {"read", "--backup"}, {"restore", "--config", s.ConfigPath(0)}, {"restore", dir, "--drill"},
			{"init", "--dir"}, {"init", "--data"}, {"dev", "--port", "0", "--dir"}, {"outbox", "--dir"}, {"certs", "renew", "--dir"},
		} {
			why := why
			if strings.Contains(name, "://") && (command[0] == "verify" || command[1] == "--config") {
				why = "s3://BUCKET" // these two take an archive's location
			}
			if output, code := weirHere(append(command, name)...); code != cli.ExitUsage || !strings.Contains(string(output), why) {
				t.Fatalf("weir %v %s: exit code %d:\n%s", command, name, code, output)
			}
		}
	}
	if output, code := weirHere("backup", ""); code != cli.ExitUsage {
		t.Fatalf("a backup into a folder with no name gave the exit code %d:\n%s", code, output)
	}
	configPath, data := s.elsewhere(0)
	text, err := os.ReadFile(configPath)
	s.must(err)
	s.must(os.WriteFile(configPath, []byte(strings.Replace(string(text), data, "s3://vault/weir", 1)), 0o600))
	s.refused("is an address", "restore", dir, "--config", configPath)
	if left, err := os.ReadDir(here); err != nil || len(left) > 0 {
		t.Fatalf("the commands left %v, %v", left, err)
	}
	if output, code := weirHere("backup", "./12:00"); code != 0 {
		t.Fatalf("a folder with a colon in its name was refused:\n%s", output)
	}
}

// backUpInParts leaves a closed file for each 200 writes.
func (s *site) backUpInParts(dir string, parts int) {
	s.t.Helper()
	for range parts {
		s.write(200)
		s.backUp(dir)
	}
}

func TestAnOldBackupThatLacksItsFirstFilesSaysSo(t *testing.T) {
	t.Parallel()
	s, whole := startWithOldBackups(t)
	s.backUpInParts(whole, 5)
	s.trim(700, 0)
	s.backUp(whole)
	early := s.at(1).ID.String()
	var lacking []string
	for _, pattern := range []string{"log-segment-*01", "log-[fs]*01"} { // the second takes the file that names the start, too
		dir := s.copyOf(whole)
		for _, path := range s.files(dir, pattern) {
			s.must(os.Remove(path))
		}
		const why = "has lost records before position"
		for _, flags := range [][]string{
			nil, {"--limit", "1"}, {"--from", "1"}, {"--gateway", "shop"}, {"--since", "2001-01-01"}, {"--until", "2999-01-01"}, {"--gateway", "shop", "--id", early},
		} {
			if output, code := s.run(append([]string{"read", "--backup", dir}, flags...)...); code != cli.ExitFailure || !strings.Contains(output, why) {
				t.Errorf("without %s, a read with %v gave the exit code %d:\n%.300s", pattern, flags, code, output)
			}
		}
		s.weir("read", "--backup", dir, "--from", "900")
		s.weir("read", "--backup", dir, "--last", "5")
		s.refused(why, "verify", dir)
		s.refused(why, "backup", dir)
		lacking = append(lacking, dir)
	}

	// A pruned backup that has lost only the file that names its start has lost no record.
	s.backUp(whole, "--prune")
	s.must(os.Remove(s.files(whole, "log-first-*")[0]))
	s.weir("verify", whole)
	s.backUp(whole)
	s.must(os.Remove(s.files(whole, "log-segment-*")[0]))

	s.refused("has lost records before", "restore", whole, "--config", s.wiped())
	for _, dir := range lacking {
		s.refused("has lost records before", "restore", dir, "--config", s.wiped(), "--all-history")
		noIDs := s.copyOf(dir) // and so it needs those records after all
		for _, path := range s.files(noIDs, "ids-*") {
			s.must(os.Remove(path))
		}
		s.refused("has lost records before", "restore", noIDs, "--config", s.wiped())
		if output := s.weir("restore", dir, "--config", s.wiped(), "--all-history", "--salvage"); !strings.Contains(output, "Lost        records before position") {
			t.Fatalf("the salvage does not name its loss:\n%s", output)
		}
		s.restore(dir, s.ledger) // which needs nothing that the cluster had trimmed
		s.checkRetries(s.last())
		s.checkLog(0)
	}
}

// copyOver adds a folder's files to another's, and deletes none, as `rclone copy` does.
func (s *site) copyOver(from, to string) {
	s.t.Helper()
	for _, path := range s.files(from, "*") {
		data, err := os.ReadFile(path)
		s.must(err)
		s.must(os.WriteFile(filepath.Join(to, filepath.Base(path)), data, 0o600))
	}
}

func TestTheCopiesOfAnOldPrunedBackupAddUpToAWholeOne(t *testing.T) {
	t.Parallel()
	s, dir := startWithOldBackups(t)
	bucket, gapped := t.TempDir(), t.TempDir()
	for round := range 6 {
		s.write(400)
		last := s.backUp(dir, "--prune").Last
		if s.copyOver(dir, bucket); round != 1 && round != 2 {
			s.copyOver(dir, gapped)
		}
		s.trim(last-100, 0)
	}
	if starts := s.files(bucket, "log-first-*"); len(starts) < 3 {
		t.Fatalf("the backup was hardly pruned: %v", starts)
	}
	if verdict := weirJSON[folder.Verdict](s, "verify", bucket); verdict.Signatures != s.last() {
		t.Fatalf("of %d records, the check gave %+v", s.last(), verdict)
	}
	if lines := strings.Count(s.weir("read", "--backup", bucket), "\n"); uint64(lines) != s.last() {
		t.Fatalf("of %d records, a read gave %d", s.last(), lines)
	}
	// A rule of expiry takes the oldest objects first.
	expired := s.copyOf(bucket)
	starts := s.files(expired, "log-first-*")
	for _, start := range starts[:len(starts)-1] {
		s.must(os.Remove(start))
	}
	if lines := strings.Count(s.weir("read", "--backup", expired), "\n"); uint64(lines) != s.last() {
		t.Fatalf("without the name of its start, a read of %d records gave %d", s.last(), lines)
	}
	s.must(os.Remove(s.files(expired, "log-segment-*")[0]))
	s.refused("has lost records before position", "verify", expired)

	resumed := s.copyOf(bucket)
	s.oldBackups = false
	s.write(100)
	if result := s.backUp(resumed); result.First != 1 || result.Last != s.last() {
		t.Fatalf("a backup into the copy gave %+v", result)
	}
	s.weir("verify", resumed)

	copied := s.through(s.last() - 100)
	s.restore(bucket, copied, "--all-history")
	s.checkWholeHistory()

	// Copies that were missed cost the history between, and no more.
	s.refused("has lost records before position", "verify", gapped)
	output := s.weir("restore", gapped, "--config", s.wiped(), "--all-history", "--salvage")
	if strings.Count(output, "Lost ") != 1 || !strings.Contains(output, "Lost        positions 401 to") {
		t.Fatalf("the salvage did not keep what came before the gap:\n%s", output)
	}
	s.weir("verify", s.DataDir(0))
	s.restore(gapped, copied)
	s.checkRetries(s.last())
	s.checkLog(0)
}

func TestAReadOnlyBackupServesManyReadersAndNoneHoldsUpARun(t *testing.T) {
	t.Parallel()
	// The folders of t.TempDir are closed to other users.
	place, err := os.MkdirTemp("", "weir-read-only")
	s := start(t, cluster.Options{Validators: 1})
	s.must(err)
	dir, program := filepath.Join(place, "backup"), filepath.Join(place, "weir")
	chmod := func(mode fs.FileMode) error {
		return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error { return cmp.Or(err, os.Chmod(path, mode)) })
	}
	t.Cleanup(func() { _, _ = chmod(0o700), os.RemoveAll(place) })
	s.write(2000)
	s.weir("backup", dir, "--file-size", "4KiB") // more files than a reader holds ahead
	s.trim(1800, 0)
	s.backUp(dir)
	s.must(chmod(0o555))
	s.must(os.Chmod(place, 0o777))
	binary, err := os.ReadFile(clustertest.Binary(t))
	s.must(err)
	syscall.ForkLock.RLock() // a child that shared the open file would keep it from being run
	err = os.WriteFile(program, binary, 0o755)
	syscall.ForkLock.RUnlock()
	s.must(err)
	command := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(s.context(), program, args...)
		if cmd.Dir = place; os.Getuid() == 0 { // who may write to any file
			cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		}
		return cmd
	}

	// This reader stays in the folder, since it has more to print than a pipe holds.
	stalled := command("read", "--backup", dir, "--json")
	records, err := stalled.StdoutPipe()
	s.must(err)
	s.must(stalled.Start())
	defer func() { _, _ = records.Close(), stalled.Wait() }()
	if _, err := records.Read(make([]byte, 1)); err != nil {
		t.Fatalf("the backup cannot be read: %v", err)
	}
	for _, args := range [][]string{{"read", "--backup", dir, "--from", fmt.Sprint(s.last())}, {"verify", dir}, {"restore", dir, "--drill", "drill"}} {
		if output, err := command(args...).CombinedOutput(); err != nil {
			t.Errorf("weir %v: %v:\n%s", args, err, output)
		}
	}

	// It does not hold up a backup, and no prune takes its records away.
	s.must(chmod(0o755))
	before := len(s.recordFiles(dir))
	s.write(batchWrites)
	if result := s.backUp(dir, "--prune"); result.First == 1 || result.Last != s.last() {
		t.Fatalf("beside a reader, the backup gave %+v", result)
	}
	rest, err := io.ReadAll(records)
	if s.must(cmp.Or(err, stalled.Wait())); bytes.Count(rest, []byte("\n")) != 2000 {
		t.Fatal("the reader has missed records")
	}
	if s.backUp(dir); len(s.recordFiles(dir)) > before/2 {
		t.Fatal("the pruned files have stayed")
	}
}
