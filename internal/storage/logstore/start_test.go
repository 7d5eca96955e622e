package logstore

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestALostFileThatEndsUncommittedLeavesNoBase(t *testing.T) {
	for _, lost := range [][]string{{segmentName(1)}, {segmentName(1), numberedName(firstPrefix, 1)}} {
		for commit, wantBase := range map[uint64]uint64{1: 0, 2: 2} {
			d := memdisk.New()
			l, _, err := Open(d, Options{})
			check(t, err)
			check(t, l.Append([]*raftpb.Entry{commandOf(1, 1, 9), commandOf(2, 1, 9)}, State{Term: 7, Commit: commit, Counter: 5}))
			check(t, l.Rotate())
			check(t, l.Close())
			for _, name := range lost {
				check(t, d.Remove(name))
			}
			l, found, err := Open(d, Options{})
			check(t, err)
			if l.Base().Index != wantBase || wantBase == 0 && found.Suspect == "" || found.State.Term != 7 || found.State.Counter != 5 {
				t.Errorf("without %v, and with %d committed, the base is %v: %+v", lost, commit, l.Base(), found)
			}
		}
	}
}
