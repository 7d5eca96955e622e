package labdisk

import (
	"bufio"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// writerRootVariable makes the test binary a writer for a test to kill.
const writerRootVariable = "LABDISK_WRITER_ROOT"

func TestMain(m *testing.M) {
	if root := os.Getenv(writerRootVariable); root != "" {
		h := hostAt(nil, root)
		fmt.Fprintln(os.Stderr, writeForever(h))
		os.Exit(1)
	}
	m.Run()
}

// writeForever prints the index of each entry once it is synced.
func writeForever(h *host) error {
	if err := h.open(); err != nil {
		return err
	}
	log, _, err := logstore.Open(h, logstore.Options{SegmentBytes: 20_000})
	for err == nil {
		if err = appendBatch(log); err == nil {
			_, err = fmt.Println(log.Last().Index)
		}
	}
	return err
}

// appendBatch adds an entry of one record, which commits the entry before.
func appendBatch(log *logstore.Log) error {
	last := log.Last()
	data := slices.Repeat([]byte{1}, 3000)
	record.PutRowsHeader(data, last.Position+1, 1)
	entry := &raftpb.Entry{Index: new(last.Index + 1), Term: new(uint64(1)), Data: data}
	state := logstore.State{Term: 1, Commit: last.Index, Counter: last.Index + 1}
	return errors.Join(log.Append([]*raftpb.Entry{entry}, state), log.Sync(), log.Announce(state.Counter))
}

// killWriter runs a writer for so many syncs, and returns the last index that it reported.
func killWriter(t *testing.T, root string, syncs int) (synced uint64) {
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), writerRootVariable+"="+root), os.Stderr
	out, err := cmd.StdoutPipe()
	check(t, errors.Join(err, cmd.Start()))
	for lines := bufio.NewScanner(out); lines.Scan(); {
		synced, err = strconv.ParseUint(lines.Text(), 10, 64)
		check(t, err)
		if syncs--; syncs == 0 {
			check(t, cmd.Process.Kill())
		}
	}
	if err := cmd.Wait(); syncs > 0 {
		t.Fatalf("the writer stopped by itself: %v", err)
	}
	return synced
}

func TestALogSurvivesRealKillsAndPowerLosses(t *testing.T) {
	root, rng := t.TempDir(), seeded(1)
	h := hostAt(t, root)
	for round := range 30 {
		synced := killWriter(t, root, 1+rng.IntN(20))
		if round%3 != 0 {
			check(t, PowerLoss(h.data, h.journalPath, rng))
		}
		h.start()
		log, found, err := logstore.OpenReadOnly(h.folder, logstore.Options{})
		check(t, err)
		check(t, log.Scrub(new(uint64), math.MaxInt))
		if found.Suspect != "" || log.Last().Index < synced || len(log.Damaged()) > 0 {
			t.Fatalf("synced %d, but the log ends at %v, with damage %v and suspicion %q", synced, log.Last(), log.Damaged(), found.Suspect)
		}
		check(t, log.Close())
		h.stop()
	}
}

func TestFlipRecordByteDamagesOneCommittedEntry(t *testing.T) {
	good := memdisk.New()
	if _, err := FlipRecordByte(good, seeded(0)); err == nil {
		t.Fatal("an empty folder had a record to damage")
	}
	log, _, err := logstore.Open(good, logstore.Options{SegmentBytes: 10_000})
	check(t, err)
	for range 11 {
		check(t, appendBatch(log))
	}
	for seed := range uint64(40) {
		d := good.Clone()
		mark, err := FlipRecordByte(d, seeded(seed))
		check(t, err)
		log, found, err := logstore.Open(d, logstore.Options{})
		check(t, err)
		check(t, log.Scrub(new(uint64), math.MaxInt))
		if found.Suspect != "" || mark.Index > found.State.Commit || !slices.Equal(log.Damaged(), []record.Mark{mark}) {
			t.Fatalf("flipped %v; Open found %+v and damage %v", mark, found, log.Damaged())
		}
	}
}
