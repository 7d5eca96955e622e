package folder

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// Summary is what a folder holds.
type Summary struct {
	LogID api.LogID `json:"log_id"`
	Epoch uint64    `json:"epoch"`
	// EpochInDoubt is set if the folder does not know the entry that began it to be committed.
	EpochInDoubt bool `json:"epoch_in_doubt,omitempty"`
	// Ancestors are the epochs that it descends from, its parent first.
	Ancestors []uint64 `json:"ancestors,omitempty"`
	// Validator last ran on the folder. A backup has Finished instead, and holds all that had committed by then.
	Validator string    `json:"validator,omitempty"`
	Finished  time.Time `json:"finished,omitzero"`
	// KeysSuspended says that a backup's keys are still those of an earlier epoch's data, whose date it does not know.
	KeysSuspended bool `json:"keys_suspended,omitempty"`

	// First and Last are the positions of the records held.
	First uint64 `json:"first_position"`
	Last  uint64 `json:"last_position"`
	// Committed is the last position that the folder knows to be committed.
	Committed uint64 `json:"committed_position"`
	// Trimmed is the last position that the cluster had trimmed.
	Trimmed uint64 `json:"trimmed_position"`
	// Of two folders in one epoch, the one with the higher term, or else with
	// the higher entry, is the newer.
	LastTerm  uint64 `json:"last_term"`
	LastEntry uint64 `json:"last_entry"`
	LogBytes  int64  `json:"log_bytes"`
	// Suspect says why the folder may have forgotten something, if it may.
	Suspect string `json:"suspect,omitempty"`
}

// Summary describes the folder, or fails if it holds no usable log.
func (f *Folder) Summary() (Summary, error) {
	if err := f.checkState(); err != nil {
		return Summary{}, err
	}
	local, err := wire.DecodeLocal(f.found.State.Local)
	if err != nil {
		return Summary{}, err
	}
	settled, cluster := f.cluster(), f.cluster()
	if f.Label.Kind != Backup {
		if settled, cluster, err = f.laterClusters(); err != nil {
			return Summary{}, err
		}
	}
	base, last := f.Log.Base(), f.Log.Last()
	s := Summary{
		LogID: api.LogID(cluster.LogId), Epoch: cluster.Epoch, Ancestors: ancestorsOf(cluster), Validator: local.Name, Finished: f.Label.Finished,
		First: base.Position + 1, Last: last.Position, Committed: last.Position, Trimmed: settled.Trim.GetPosition(),
		LastTerm: last.Term, LastEntry: last.Index, LogBytes: f.Log.Bytes(), EpochInDoubt: cluster.Epoch != settled.Epoch,
	}
	if f.Label.Kind != Backup {
		s.Suspect = f.found.Suspect
		s.Committed, err = f.committed()
	}
	return s, err
}

// laterClusters brings the checkpoint, which may be seconds old, to the last known commit and to the log's end. It passes over damage.
func (f *Folder) laterClusters() (committed, last *wire.Cluster, err error) {
	var s state.State
	s.Restore(f.Snapshot)
	committed = s.Cluster()
	err = f.walk(context.Background(), s.Index()+1, func(entries []*raftpb.Entry) error {
		for _, e := range entries {
			if _, err := s.Apply(e); err != nil {
				return err
			}
			if e.GetIndex() <= f.found.State.Commit {
				committed = s.Cluster()
			}
		}
		return nil
	}, func(uint64) error { return nil })
	return committed, s.Cluster(), err
}

func ancestorsOf(cluster *wire.Cluster) (epochs []uint64) {
	for _, r := range slices.Backward(cluster.Recoveries) {
		epochs = append(epochs, r.FromEpoch)
	}
	return epochs
}

// committed is the last position that a validator's log surely shares with the cluster's. The checkpoint
// proves nothing: a joiner fetches that from a peer, while its own log may still end in replaced entries.
func (f *Folder) committed() (uint64, error) {
	base, last := f.Log.Base(), f.Log.Last()
	known := f.Label.Committed
	if f.Label.Kind != Recovering {
		mark, err := f.Log.MarkAt(min(max(f.found.State.Commit, base.Index), last.Index))
		if err != nil {
			return 0, err
		}
		known = mark.Position
	}
	trimmed, err := f.heldOf(f.cluster().Trim.Value())
	return min(max(known, trimmed, base.Position, f.index.Forgotten()), last.Position), err
}

// heldOf returns the position of a mark of the cluster's log if this log has that entry, and otherwise zero.
func (f *Folder) heldOf(mark record.Mark) (uint64, error) {
	if mark.Index < f.Log.Base().Index || mark.Index > f.Log.Last().Index {
		return 0, nil
	}
	if own, err := f.Log.MarkAt(mark.Index); err != nil || own != mark {
		return 0, err
	}
	return mark.Position, nil
}

// Print writes the summary for a person.
func (s Summary) Print(w io.Writer) error {
	var text strings.Builder
	line := func(name, format string, args ...any) {
		fmt.Fprintf(&text, "%-11s %s\n", name, fmt.Sprintf(format, args...))
	}
	line("Log", "%s, epoch %d", s.LogID, s.Epoch)
	if s.EpochInDoubt {
		line("In doubt", "the entry that began this epoch is not known to be committed")
	}
	if len(s.Ancestors) > 0 {
		line("Ancestors", "%d, the latest of which is epoch %d", len(s.Ancestors), s.Ancestors[0])
	}
	switch {
	case s.Finished.IsZero() && s.Validator != "":
		line("Folder of", "%q", s.Validator)
	case s.KeysSuspended:
		line("Undated", "its keys were not yet confirmed, so they may lack revocations from before its epoch began")
	case s.Finished.IsZero():
		line("Undated", "it is not known to have been complete at any time")
	default:
		line("Backup of", "%s", s.Finished.UTC().Format(time.RFC3339))
	}
	switch {
	case s.Last < s.First:
		line("Records", "none; the next position is %d", s.First)
	case s.Committed < s.Last:
		line("Records", "%d to %d; known to be committed through %d", s.First, s.Last, s.Committed)
	default:
		line("Records", "%d to %d", s.First, s.Last)
	}
	if s.Trimmed > 0 {
		line("Trim point", "the cluster had trimmed through %d", s.Trimmed)
	}
	line("Last entry", "term %d, entry %d", s.LastTerm, s.LastEntry)
	if s.Suspect != "" {
		line("Suspect", "%s", s.Suspect)
	}
	_, err := io.WriteString(w, text.String())
	return err
}
