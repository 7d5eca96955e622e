// Package retention decides how much of the log is kept: which records this validator finds
// too old, where the leader should trim, and which trim has committed. Package upkeep deletes them.
package retention

import (
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/protocol/upkeep"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

const voteEvery = 250 * time.Millisecond

// Keeper belongs to the validator's loop.
type Keeper struct {
	Log            *logstore.Log
	State          *state.State
	Peers          *peers.Table
	Now, TimeOfDay func() time.Time
	Logger         *slog.Logger
	Go             func(worker host.Worker, work, done func())
	// Wary reports whether no peer's word of a trim may be taken now.
	Wary func() bool

	Clock upkeep.AgeClock
	// Vote is for the pulses. It is nil unless there is an age limit.
	Vote *wire.Expired
	// Trimmed is the highest index that is known to be trimmed, from the log's note or from any word since.
	Trimmed uint64
	// Waiting is for the pulses too. A trim through that position waits for the archive to be read again.
	Waiting uint64

	waitingAt time.Time
	check     check

	ages    upkeep.Ages
	votedAt time.Time
	logged  uint64 // the trim point last logged
	// These find the batch with a backup's last record, and the last that the archive has been read again for.
	backupEnd, checkedEnd seeker
}

// SegmentDate is the date for a segment that is closed now. Any goroutine may call it.
func (k *Keeper) SegmentDate() time.Time { return k.Clock.Read(k.Now()) }

// Tend renews the vote, and logs a trim unless the validator is replaying its log.
func (k *Keeper) Tend(now time.Time, applied record.Mark, durableCommit uint64, replaying bool) {
	k.NoteCheck(now, applied.Term, replaying)
	cluster := k.State.Cluster()
	if now.Sub(k.votedAt) < voteEvery {
		return
	}
	k.Vote, k.votedAt = nil, now
	seconds, segments := cluster.GetRetainSeconds(), k.Log.Segments()
	k.ages.Observe(k.Clock.Read(now), segments, max(applied.Index, durableCommit)) // a limit may be set later
	if seconds > 0 {
		k.Vote = &wire.Expired{Seconds: seconds, Position: k.ages.Expired(segments, applied.Index, seconds)}
	}
	if trim := cluster.GetTrim().GetPosition(); replaying {
		k.logged = trim // it is replaying what it has logged before
	} else if trim > k.logged {
		k.Logger.Info("trimmed the log", "records", trim-k.logged, "first_position", trim+1)
		k.logged = trim
	}
}

// Due returns where the retention would have the log start, if that has moved.
func (k *Keeper) Due(now time.Time, applied record.Mark) (through record.Mark, due bool) {
	cluster := k.State.Cluster()
	limits := upkeep.Limits{MaxBytes: cluster.RetainBytes, Expired: k.expired(now), Needed: k.needed(cluster)}
	through = limits.TrimPoint(k.Log.Segments(), applied)
	if end := through.Position; (end == limits.Needed || end == cluster.BackedUp) && end > cluster.Trim.GetPosition() {
		// The file may end in later entries with no records, which the backup has yet to copy.
		if through = k.backupEnd.found; through.Position != end {
			if k.seek(&k.backupEnd, end); !k.backupEnd.failed {
				return through, false
			}
			limits.Needed = end - 1
			through = limits.TrimPoint(k.Log.Segments(), applied)
		}
	}
	k.NoteCheck(now, applied.Term, false)
	if checked := k.AskForCheck(now, through.Position); through.Position > checked {
		limits.Needed = checked
		through = k.within(checked, limits.TrimPoint(k.Log.Segments(), applied))
	}
	if through.Position <= cluster.Trim.GetPosition() && !state.MayTrimBare(cluster, cluster.Trim.Value(), through) {
		return through, false
	}
	why := "the log is larger than max_bytes"
	if through.Position <= limits.Expired {
		why = "the records are older than max_seconds"
	}
	k.Logger.Info("retention asks for a trim", "why", why, "through", through.Position)
	return through, true
}

// needed is the position that no trim may pass.
func (k *Keeper) needed(c *wire.Cluster) uint64 {
	hold, _ := k.State.Consumers().Hold()
	return min(state.BackupLimit(c), hold)
}

// WaitingAnywhere is the highest Waiting of any validator, within the archive.
func (k *Keeper) WaitingAnywhere() uint64 {
	position := k.Waiting
	for _, p := range k.Peers.Linked() {
		if p.Trusted() {
			position = max(position, p.Pulse.TrimDue)
		}
	}
	return min(position, state.Witnessed(k.State.Cluster()).GetPosition())
}

// within moves a trim on from the end of a file, toward the position through which the archive has been read again.
// A quiet log's file may hold thousands of objects, and the reading of the first would be old when the last was read.
func (k *Keeper) within(checked uint64, through record.Mark) record.Mark {
	s := &k.checkedEnd
	if checked > max(through.Position, k.State.Cluster().Trim.GetPosition()) && (s.sought != checked || s.failed) {
		k.seek(s, checked)
	}
	if through.Position < s.found.Position && s.found.Position <= checked {
		return s.found
	}
	return through
}

// seeker is a search for the end of a batch. After a failure, Due trims only the earlier files, and asks again.
type seeker struct {
	sought          uint64
	found           record.Mark
	running, failed bool
}

// seek works off the loop, since it may read the disk.
func (k *Keeper) seek(s *seeker, position uint64) {
	if s.running {
		return
	}
	s.running, s.sought = true, position
	var mark record.Mark
	var err error
	k.Go(host.Readers, func() { mark, err = k.Log.BatchEnd(position) }, func() {
		if s.running, s.failed = false, err != nil; err == nil {
			s.found = mark
		}
	})
}

// expired is the last position that both the leader and a majority find too old.
func (k *Keeper) expired(now time.Time) uint64 {
	own, seconds := k.Vote, k.State.Cluster().RetainSeconds
	if seconds == 0 || own.GetSeconds() != seconds {
		return 0
	}
	votes := []*wire.Expired{own}
	for _, p := range k.Peers.Voters(now) {
		votes = append(votes, p.Pulse.Expired)
	}
	return min(own.Position, upkeep.ExpiredByMajority(votes, k.Peers.Roster().Majority(), seconds))
}

// Preview counts the records that a retention would let go now, and the
// present one would not. No trim passes the leader's own view, so that is the most.
func (k *Keeper) Preview(r *api.RetentionChange, applied record.Mark) api.CommandResult {
	ages, segments := k.ages, k.Log.Segments()
	trimPoint := func(c *wire.Cluster) uint64 {
		limits := upkeep.Limits{MaxBytes: c.RetainBytes, Needed: k.needed(c)}
		if c.RetainSeconds > 0 {
			limits.Expired = ages.Expired(segments, applied.Index, c.RetainSeconds)
		}
		return max(limits.TrimPoint(segments, applied).Position, c.Trim.GetPosition())
	}
	draft := proto.CloneOf(k.State.Cluster())
	present := trimPoint(draft)
	state.SetRetention(draft, r)
	deletes := max(trimPoint(draft), present) - present
	state.MoveHorizon(draft, k.State.Date())
	forgets := draft.Horizon.GetPosition() - k.State.Cluster().Horizon.GetPosition()
	return api.CommandResult{Deletes: deletes, Forgets: forgets, Message: fmt.Sprintf("records that this retention would delete at once: %d", deletes)}
}

// TrimPoint is the newest committed trim, and horizon for IDs, that any peer has told of.
// A validator whose disk is too full to take the entry still learns of it this way.
// A peer with no log is not believed: it may have heard of another log's trim.
func (k *Keeper) TrimPoint() (trim record.Mark, horizon uint64) {
	trim, horizon = k.State.Cluster().GetTrim().Value(), k.State.Cluster().GetHorizon().GetPosition()
	for _, p := range k.Peers.Linked() {
		if p.Trusted() && len(p.Pulse.LogId) > 0 && p.Pulse.Trim.GetIndex() > trim.Index && !k.Wary() {
			trim, horizon = p.Pulse.Trim.Value(), max(horizon, p.Pulse.Horizon)
		}
	}
	if k.State.Cluster() != nil {
		k.Trimmed = max(k.Trimmed, trim.Index)
	}
	// Its own start may be all that is left of a trim, and nobody copies a log whose start no trim explains.
	if base := k.Log.Base(); trim.Index < base.Index && base.Index <= k.Trimmed {
		trim = base
	}
	return trim, horizon
}
