package folder

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

const (
	maxListedProblems = 100
	// lookupEvery spaces the IDs that are looked up, as a lookup may read a
	// thousand records. The index's own check covers every entry.
	lookupEvery = 256
)

// Verdict is what Verify found.
type Verdict struct {
	Summary
	// Signatures and Lookups count the checks that were made.
	Signatures uint64 `json:"signatures"`
	Lookups    uint64 `json:"lookups"`
	// Problems lists the first of them, and ProblemCount counts them all.
	Problems     []string `json:"problems"`
	ProblemCount int      `json:"problem_count"`
}

type verifier struct {
	*Folder
	state               state.State
	signatures, lookups atomic.Uint64

	mu      sync.Mutex
	verdict Verdict
}

// Verify checks every checksum, position and signature in a data folder or a
// backup, and its ID index, on all cores. It changes nothing. An error means
// that the check could not be made.
func Verify(ctx context.Context, dir disk.FS, progress *Progress) (Verdict, error) {
	f, err := Inspect(dir)
	if err != nil {
		return Verdict{}, err
	}
	defer f.Close()
	v := &verifier{Folder: f, verdict: Verdict{Problems: []string{}}}
	if f.Label.Kind != Validator && f.Label.Kind != Backup {
		return Verdict{}, f.Label.Kind.unfit()
	}
	if v.verdict.Summary, err = f.Summary(); err != nil {
		return Verdict{}, err
	}
	if v.note(f.noState); f.Label.Kind == Backup {
		v.note(errors.Join(f.LostStart(), f.lostFile(), f.checkCopies(), f.Log.CheckFiles()))
	} else {
		v.note(errors.Join(f.Lost(), f.Log.CheckFiles(), timeindex.CheckFiles(dir)))
	}

	progress.Set("checking IDs", 0, 0)
	v.note(f.index.Verify())
	if f.Label.Kind == Validator && f.index.PassedOverDamage() {
		v.notef("a file of the ID index cannot be opened")
	}
	v.note(f.checkSealed())

	if err = v.checkLog(ctx, progress); err == nil {
		v.note(f.checkInvariants(v.state.Cluster().Horizon.GetPosition()))
	}
	v.verdict.Signatures, v.verdict.Lookups = v.signatures.Load(), v.lookups.Load()
	slices.Sort(v.verdict.Problems)
	return v.verdict, err
}

func (v *verifier) note(err error) {
	if err != nil {
		for line := range strings.Lines(err.Error()) {
			v.notef("%s", strings.TrimSpace(line))
		}
	}
}

func (v *verifier) notef(format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.verdict.ProblemCount++; len(v.verdict.Problems) < maxListedProblems {
		v.verdict.Problems = append(v.verdict.Problems, fmt.Sprintf(format, args...))
	}
}

// checkLog reads in order, and leaves the records to the other cores. They may
// see a later state, which does no harm: a gateway's keys are never forgotten.
func (v *verifier) checkLog(ctx context.Context, progress *Progress) error {
	v.state.Restore(v.Snapshot)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	report := v.reporter(progress)
	err := v.walk(ctx, v.Log.Base().Index+1, func(entries []*raftpb.Entry) error {
		if err := applyAll(&v.state, entries); err != nil {
			return err
		}
		workers.Go(func() error { return v.checkEntries(entries) })
		return report(entries)
	}, func(index uint64) error {
		v.notef("%s fails its checksum", v.describeEntry(index))
		return nil
	})
	if failed := workers.Wait(); err == nil {
		err = failed
	}
	return err
}

func (v *verifier) checkEntries(entries []*raftpb.Entry) error {
	for _, e := range entries {
		before, err := v.Log.MarkAt(e.GetIndex() - 1)
		if err != nil {
			return err
		}
		v.note(v.checkEntry(e, before.Position))
	}
	return nil
}

// checkEntry returns what keeps it from checking the records of the entry after a position.
func (v *verifier) checkEntry(e *raftpb.Entry, after uint64) error {
	batch, err := record.Open(e)
	if err != nil {
		return err
	}
	if _, err := batch.After(after); err != nil {
		return err
	}
	records, err := batch.Records()
	if err != nil {
		return err
	}
	v.checkSignatures(batch, records)
	indexed := v.index.Covered()
	for position, r := range records.From(0) {
		if position <= indexed && position%lookupEvery == 1 {
			v.checkLookup(position, r)
		}
	}
	return nil
}

// checkSignatures relies on a batch's holding its bundles whole, or it would not have opened.
func (v *verifier) checkSignatures(batch *record.Batch, records record.Records) {
	var signed []byte
	cluster := v.cluster()
	for i := range batch.Heads {
		from, to := batch.SignedWith(i)
		if i > from {
			continue
		}
		position := batch.First + uint64(from)
		r := records.At(position)
		gateway := v.state.Gateways.ByNumber(r.Gateway)
		if gateway == nil || gateway.Key(r.KeyVersion) == nil {
			v.notef("position %d names key %d of gateway number %d, which the log does not hold", position, r.KeyVersion, r.Gateway)
			continue
		}
		v.signatures.Add(1)
		switch signed = records.AppendSigned(signed[:0], position, api.LogID(cluster.LogId), gateway.Name); {
		case api.Verify(api.Scheme(cluster.Signatures), gateway.Key(r.KeyVersion), signed, r.Signature):
		case r.Bundle.Count > 0:
			v.notef("the bundle at positions %d to %d has a bad signature (gateway %s, first ID %s)", position, batch.First+uint64(to-1), gateway.Name, r.ID)
		default:
			v.notef("position %d has a bad signature (gateway %s, ID %s)", position, gateway.Name, r.ID)
		}
	}
}

func (v *verifier) checkLookup(position uint64, r *record.Record) {
	v.lookups.Add(1)
	switch match, err := v.index.FindSigned(&record.Record{Key: r.Key, Void: r.Void, Legs: r.Legs, Payload: r.Payload}, false); {
	case errors.Is(err, ids.ErrRebuilding): // it was indexed only in memory
	case err != nil:
		v.notef("position %d cannot be found by its ID: %v", position, err)
	case match.Forgotten >= position: // the cluster has trimmed it
	case match.Position != position:
		v.notef("position %d has an ID that the index puts at position %d", position, match.Position)
	case !match.SamePayload:
		v.notef("position %d has another payload than the ID index remembers", position)
	}
}
