package outbox

import (
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// MaxListed is the most transfers that one call of List returns.
const MaxListed = 1000

// Status is the state of a whole outbox.
type Status struct {
	Gateway string `json:"gateway"`
	// Source is the outbox's number in the cluster's status.
	Source uint32 `json:"source,omitempty"`
	// LogID and Epoch are zero until the outbox has first reached the cluster.
	LogID api.LogID `json:"log_id,omitzero"`
	Epoch uint64    `json:"epoch,omitempty"`

	// These count the references that it remembers, by their state. A name that was turned down as it came is in none.
	Waiting    int64 `json:"waiting"`
	Committed  int64 `json:"committed"`
	Cancelling int64 `json:"cancelling"`
	Cancelled  int64 `json:"cancelled"`
	Expired    int64 `json:"expired"`
	Conflict   int64 `json:"conflict"`
	Lost       int64 `json:"lost"`
	TooOld     int64 `json:"too_old"`
	// OldestWaitingMS is how long ago the oldest waiting transfer was accepted.
	OldestWaitingMS int64 `json:"oldest_waiting_ms"`
	// OldestWaitingAt is when. No transfer that was accepted before it is waiting.
	OldestWaitingAt time.Time `json:"oldest_waiting_at,omitzero"`

	Bytes    int64 `json:"bytes"`
	MaxBytes int64 `json:"max_bytes"`
	// Full is whether the outbox or its disk has no room for a large transfer.
	Full bool `json:"full"`
	// Forgot is whether damage has made it forget transfers, and the notice of that still stands.
	Forgot bool `json:"forgot,omitempty"`
	// LacksReferences is whether it takes no new transfer, as in the first day after a log's upgrade from release 0.4.0, unless its folder is from that release.
	LacksReferences bool `json:"lacks_references,omitempty"`
	// DeadlineMS is the gateway's deadline, as last heard, or zero.
	DeadlineMS int64 `json:"deadline_ms,omitempty"`
	// Pace is the cluster's latest limit in writes a second, or zero for none.
	Pace float64 `json:"pace"`

	// Problems is empty if the outbox is healthy. Being paced is no problem.
	Problems []string `json:"problems"`
	// Attempts counts what the cluster has answered since the outbox was opened.
	Attempts client.Stats `json:"-"`
}

// Status does not wait for the disk or the cluster.
func (o *Outbox) Status() Status {
	held, attempts := o.store.summary(), o.sender.gateway.Stats()
	status := Status{
		Gateway: held.Gateway, Source: o.store.source(), LogID: held.LogID, Epoch: held.Epoch,
		Waiting: held.Waiting, Committed: held.Committed, Cancelling: held.Cancelling, Cancelled: held.Cancelled - held.Unaccepted - held.Overdue,
		Expired:  held.Overdue,
		Conflict: held.Conflict, Lost: held.Lost, TooOld: held.TooOld,
		OldestWaitingMS: held.oldestAge().Milliseconds(),
		Bytes:           held.Bytes, MaxBytes: o.cfg.MaxBytes, Pace: attempts.Pace, DeadlineMS: o.sender.gateway.Deadline().Milliseconds(),
		Problems: []string{}, Attempts: attempts,
	}
	if held.Waiting > 0 {
		status.OldestWaitingAt = held.OldestAt
	}
	report := func(problem error) {
		if problem != nil {
			status.Problems = append(status.Problems, problem.Error())
		}
	}
	select {
	case <-o.Done():
		report(o.store.stopped())
	default:
	}
	forgot := o.store.notice.problem()
	status.Forgot = forgot != nil
	report(forgot)
	report(o.store.overtaken.problem())
	report(o.store.reversed.problem())
	if held.DoubtFrom != 0 && held.RecoverFrom == 0 {
		report(errInDoubt)
	}
	lacks := held.Upgrade.lacksReferences(o.sender.noSooner(o.store.now()))
	status.LacksReferences = lacks != nil
	report(lacks)
	if o.sender.awaitsOthers.Load() && held.Waiting+held.Cancelling > 0 {
		report(errOthersResend)
	}
	report(o.sender.health.problem(held, attempts))
	noRoom := o.checkRoom(held, min(api.MaxPayloadBytes, o.cfg.MaxBytes/16))
	status.Full = noRoom != nil
	report(noRoom)
	if held.Lost > 0 {
		report(fmt.Errorf("%d transfers are lost, since their payloads were damaged or unreadable, or had gone when a recovery undid them, "+
			"or release 0.4.0 took them and they were not sent before the log's upgrade; put them again. "+
			"One that lacks the gateway's spelling is lost too, and putting it again says so", held.Lost))
	}
	if held.Conflict > 0 {
		report(fmt.Errorf("%d transfers were not paid, since the log holds other payloads under their names", held.Conflict))
	}
	if held.TooOld > 0 {
		report(fmt.Errorf("%d transfers are too old for the log to tell whether they have committed; look for them in its backup", held.TooOld))
	}
	return status
}

func (s *summary) oldestAge() time.Duration {
	if s.Waiting == 0 {
		return 0
	}
	return max(time.Since(s.OldestAt), 0)
}

// List returns the first MaxListed transfers in a state other than Committed or Cancelled, in
// the order of their acceptance. Unless after is empty, they follow the one with that reference.
func (o *Outbox) List(state State, after string) ([]Transfer, error) {
	if !state.Pending() && state != Conflict && state != Lost && state != TooOld {
		return nil, api.FieldErrorf(api.Malformed, "state", "want %s, %s, %s, %s or %s", Waiting, Cancelling, Conflict, Lost, TooOld)
	}
	var last row
	if err := o.store.do(func(t *tx) { last, _ = t.find(after) }); err != nil {
		return nil, err
	} else if last.Reference != after {
		return nil, api.FieldErrorf(api.Malformed, "after", "want the reference of the last transfer on the page before, and the outbox has no %q", after)
	}
	list := []Transfer{}
	err := o.store.repeat(func(t *tx) (more bool) {
		rows := t.inState(state, last.key, MaxListed-len(list))
		for _, last = range rows {
			list = append(list, last.transfer())
		}
		return len(rows) > 0 && len(list) < MaxListed
	})
	if err != nil {
		return nil, err
	}
	return list, nil
}
