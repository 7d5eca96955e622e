package node

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/protocol/upkeep"
	"github.com/weirlog/weir/internal/storage/record"
)

const retainEvery = 250 * time.Millisecond

// expiry is what this validator makes of its records' age.
type expiry struct {
	clock   upkeep.AgeClock
	ages    upkeep.Ages
	vote    *wire.Expired // nil unless there is an age limit
	votedAt time.Time
	logged  uint64 // the trim point last logged
}

// segmentDate is the date for a segment that is closed now. Any goroutine may call it.
func (n *Node) segmentDate() time.Time {
	date := n.expiry.clock.Read(n.options.Now())
	// The validator may still go back to release 0.2.0, which ages segments by the time of day.
	if own := n.options.TimeOfDay(); n.State.Level() < record.Level3 && own.After(date) {
		return own
	}
	return date
}

func (n *Node) tendRetention(now time.Time) {
	e, cluster := &n.expiry, n.State.Cluster()
	if now.Sub(e.votedAt) < retainEvery {
		return
	}
	e.vote, e.votedAt = nil, now
	seconds, segments := cluster.GetRetainSeconds(), n.log.Segments()
	e.ages.Observe(e.clock.Read(now), segments, max(n.applied.Index, n.writer.Durable().Commit)) // a limit may be set later
	if seconds > 0 {
		e.vote = &wire.Expired{Seconds: seconds, Position: e.ages.Expired(segments, n.applied.Index, seconds)}
	}
	if trim := cluster.GetTrim().GetPosition(); !n.running() {
		e.logged = trim // it is replaying what it has logged before
	} else if trim > e.logged {
		n.options.Log.Info("trimmed the log", "records", trim-e.logged, "first_position", trim+1)
		e.logged = trim
	}
}

// trimDue returns where the retention would have the log start, if that has moved.
func (n *Node) trimDue(now time.Time) (through record.Mark, due bool) {
	cluster := n.State.Cluster()
	limits := upkeep.Limits{MaxBytes: cluster.RetainBytes, Expired: n.expired(now), Needed: state.BackupLimit(cluster)}
	if through = limits.TrimPoint(n.log.Segments(), n.applied); through.Position <= cluster.Trim.GetPosition() {
		return through, false
	}
	why := "the log is larger than max_bytes"
	if through.Position <= limits.Expired {
		why = "the records are older than max_seconds"
	}
	n.options.Log.Info("retention asks for a trim", "why", why, "through", through.Position)
	return through, true
}

// expired is the last position that both the leader and a majority find too old.
func (n *Node) expired(now time.Time) uint64 {
	own, seconds := n.expiry.vote, n.State.Cluster().RetainSeconds
	if seconds == 0 || own.GetSeconds() != seconds {
		return 0
	}
	votes := []*wire.Expired{own}
	for _, p := range n.peers.Voters(now) {
		votes = append(votes, p.Pulse.Expired)
	}
	return min(own.Position, upkeep.ExpiredByMajority(votes, n.peers.Roster().Majority(), seconds))
}

// previewRetention counts the records that a retention would let go now, and the
// present one would not. No trim passes the leader's own view, so that is the most.
func (n *Node) previewRetention(r *api.RetentionChange) api.CommandResult {
	ages, segments := n.expiry.ages, n.log.Segments()
	trimPoint := func(c *wire.Cluster) uint64 {
		limits := upkeep.Limits{MaxBytes: c.RetainBytes, Needed: state.BackupLimit(c)}
		if c.RetainSeconds > 0 {
			limits.Expired = ages.Expired(segments, n.applied.Index, c.RetainSeconds)
		}
		return max(limits.TrimPoint(segments, n.applied).Position, c.Trim.GetPosition())
	}
	draft := proto.CloneOf(n.State.Cluster())
	present := trimPoint(draft)
	state.SetRetention(draft, r)
	deletes := max(trimPoint(draft), present) - present
	state.MoveHorizon(draft, n.State.Date())
	forgets := draft.Horizon.GetPosition() - n.State.Cluster().Horizon.GetPosition()
	return api.CommandResult{Deletes: deletes, Forgets: forgets, Message: fmt.Sprintf("records that this retention would delete at once: %d", deletes)}
}

// TrimMark returns where a trim through a position ends, rounded down to
// the end of an entry. Any goroutine may call it, and it may read the disk.
func (n *Node) TrimMark(position uint64) (*wire.Mark, error) {
	last, _ := n.Reader.Applied()
	if position > last {
		return nil, api.Errorf(api.Rejected, "the log ends at position %d", last)
	}
	if position < n.Reader.First() {
		return &wire.Mark{}, nil
	}
	index, err := n.log.IndexOf(position)
	var mark record.Mark
	if err == nil {
		mark, err = n.log.MarkAt(index)
	}
	if err == nil && mark.Position > position {
		mark, err = n.log.MarkAt(index - 1)
	}
	if err != nil {
		return nil, api.Errorf(api.Repairing, "finding position %d: %v", position, err)
	}
	return wire.MarkOf(mark), nil
}

// trimPoint is the newest committed trim, and horizon for IDs, that any peer has told of.
// A validator whose disk is too full to take the entry still learns of it this way.
// A peer with no log is not believed: it may have heard of another log's trim.
func (n *Node) trimPoint() (trim record.Mark, horizon uint64) {
	trim, horizon = n.State.Cluster().GetTrim().Value(), n.State.Cluster().GetHorizon().GetPosition()
	for _, p := range n.peers.Linked() {
		if p.Trusted() && len(p.Pulse.LogId) > 0 && p.Pulse.Trim.GetIndex() > trim.Index {
			trim, horizon = p.Pulse.Trim.Value(), max(horizon, p.Pulse.Horizon)
		}
	}
	return trim, horizon
}
