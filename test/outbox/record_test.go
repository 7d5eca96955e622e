//go:build extras && linux

package outbox

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

// record is all that a run has seen.
type record struct {
	ordered bool
	// salvaged has the epochs since a salvage, after which damaged transfers can only go in behind those that survived.
	salvaged  map[uint64]bool
	transfers []*transfer
	logs      map[uint64][]entry // each epoch's whole log, trimmed records included
	epoch     uint64             // the last
	epochSeen time.Time          // when the log was last known to be in it
	restores  []restore
	hangs     []string

	// When a fault first gave the outbox cause to answer lost, and when damage first took some of its changes.
	mayLose, lostChanges time.Time
}

// restore is a change from one epoch to the next, of whose log so many records are from before.
type restore struct {
	ended, began, kept uint64
	notBefore          time.Time
}

// secondWriter is the payload of those who share the gateway's name.
const secondWriter = "other"

type entry struct {
	reference string
	id        api.ID
	intact    bool
	void      bool
}

type transfer struct {
	reference string
	created   time.Time
	size      int
	answers   []answer // in the order of their ends
	// Under a notice the outbox may forget a transfer. The merchant then leaves it alone.
	forgotten bool
	// late means that it was lost when another folder was given it.
	late bool
}

type answer struct {
	outbox.Transfer
	Reason       api.Reason `json:"reason"`
	Message      string     `json:"message"`
	method       string
	status       int
	began, ended time.Time
}

func (a answer) String() string {
	return fmt.Sprintf("\n\t%s %s %d %s%s %d@%d %s %s", a.ended.Format("05.000"), a.method, a.status, a.State, a.Reason, a.Position, a.Epoch, a.ID, a.Message)
}

// barred says that the answer promises that the transfer will never be in the log.
func (a answer) barred() bool {
	return a.State == outbox.Cancelled || a.Reason == outbox.WasCancelled
}

// unknown says that the outbox has no row for the transfer.
func (a answer) unknown() bool {
	return a.status == http.StatusNotFound || a.Reason == outbox.Unconfirmed || a.State != "" && a.AcceptedAt.IsZero()
}

// payload is the reference and then random bytes.
func (t *transfer) payload() []byte {
	filler := make([]byte, t.size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(t.reference))).Read(filler) // it cannot fail
	return append([]byte(t.reference+" "), filler[min(t.size, len(t.reference)+1):]...)
}

func (t *transfer) first(met func(answer) bool) (answer, bool) {
	if i := slices.IndexFunc(t.answers, met); i >= 0 {
		return t.answers[i], true
	}
	return answer{}, false
}

func (t *transfer) accepted() (answer, bool) {
	return t.first(func(a answer) bool {
		return a.State != "" || a.Reason == outbox.AlreadySent
	})
}

func (m *merchant) entryOf(r api.Record) entry {
	if string(r.Payload) == secondWriter || r.Void && strings.HasPrefix(r.Gateway, "weir-lost-") {
		return entry{intact: true}
	}
	if r.Void {
		return entry{id: r.ID, intact: true, void: true}
	}
	reference, _, _ := bytes.Cut(r.Payload, []byte(" "))
	var n int
	_, err := fmt.Sscanf(string(reference), "sale-%d", &n)
	all := m.all()
	return entry{string(reference), r.ID, err == nil && n < len(all) && bytes.Equal(all[n].payload(), r.Payload), false}
}

// violations checks a record in which each transfer's last answer came after all had settled.
func (r *record) violations() (found []string) {
	for _, hang := range r.hangs {
		found = append(found, "hung: "+hang)
	}
	byReference := map[string]*transfer{}
	for _, t := range r.transfers {
		byReference[t.reference] = t
	}
	var final map[string]int
	for epoch, log := range r.logs {
		positions := map[string]int{}
		var latest *transfer // of those so far in the log, the one that was first put last
		var latestPut time.Time
		for i, e := range log {
			t := byReference[e.reference]
			if !e.intact {
				found = append(found, fmt.Sprintf("garbled: position %d of epoch %d", i+1, epoch))
			}
			if t == nil {
				continue
			} else if positions[e.reference] != 0 {
				found = append(found, fmt.Sprintf("doubled: %s as %v and %v in epoch %d%v", e.reference, log[positions[e.reference]-1].id, e.id, epoch, t.answers))
			}
			positions[e.reference] = i + 1
			if a, ok := t.accepted(); ok && r.ordered && !r.salvaged[epoch] && a.ended.Before(latestPut) && !r.mayBeLate(t, a) {
				found = append(found, fmt.Sprintf("out of order: %s at %d of epoch %d%v follows %s%v", e.reference, i+1, epoch, t.answers, latest.reference, latest.answers))
			}
			if put, _ := t.first(func(a answer) bool { return a.method == http.MethodPut }); put.began.After(latestPut) {
				latest, latestPut = t, put.began
			}
		}
		if epoch == r.epoch {
			final = positions
		}
	}
	for _, t := range r.transfers {
		if why := r.judge(t, uint64(final[t.reference])); why != "" {
			found = append(found, fmt.Sprintf("%s: %s, which the log has at %d%v", why, t.reference, final[t.reference], t.answers))
		}
	}
	return found
}

// mayBeLate says that the transfer was put again at a time when it could have been lost.
func (r *record) mayBeLate(t *transfer, accepted answer) bool {
	_, again := t.first(func(a answer) bool {
		return a.method == http.MethodPut && a.ended.After(accepted.ended) && since(r.mayLose, a)
	})
	return again || t.late
}

func since(cause time.Time, a answer) bool { return !cause.IsZero() && a.ended.After(cause) }

// judge names what is wrong with the answers about a transfer, given its position in the last log or zero.
func (r *record) judge(t *transfer, position uint64) string {
	accepted, wasAccepted := t.accepted()
	barred, wasBarred := t.first(answer.barred)
	mayBeStored := false
	for _, a := range t.answers {
		log := r.logs[a.Epoch]
		switch {
		case !slices.Contains([]api.Reason{"", "not_found", "cancelled", "already_sent", "outbox_full", "over_capacity", "unconfirmed", "stopped"}, a.Reason),
			a.State == outbox.Conflict:
			return "unexpected answer"
		case a.State == outbox.Committed && (a.Position-1 >= uint64(len(log)) || log[a.Position-1] != entry{t.reference, a.ID, true, false}),
			a.State == outbox.Cancelled && (a.Position-1 >= uint64(len(log)) || log[a.Position-1] != entry{"", a.ID, true, true}):
			return "not at its position"
		case a.State == outbox.Lost && !since(r.mayLose, a), a.State == outbox.TooOld:
			return "given up without cause"
		case wasAccepted && a.began.After(accepted.ended) && a.unknown():
			return "silently forgotten"
		case wasBarred && a.began.After(barred.ended) && a.State != "" && a.State != outbox.Cancelled && a.State != outbox.Cancelling && !since(r.lostChanges, a):
			return "revived"
		}
		mayBeStored = mayBeStored || a.method == http.MethodPut && (a.status != http.StatusServiceUnavailable || a.Reason == outbox.Stopped)
	}
	_, wasDeleted := t.first(func(a answer) bool { return a.method == http.MethodDelete && a.Reason != outbox.AlreadySent })
	switch last, final := t.answers[len(t.answers)-1], r.logs[r.epoch]; {
	case wasBarred && !wasDeleted:
		return "cancelled unasked"
	case position != 0 && (wasBarred || !mayBeStored):
		return "in the log though cancelled or refused"
	case t.forgotten:
	case last.State != outbox.Cancelled && last.Position != position,
		last.State == outbox.Cancelled && (last.Position > uint64(len(final)) || final[last.Position-1] != entry{"", last.ID, true, true}):
		return "misreported"
	case wasAccepted && !wasBarred && position == 0:
		return "lost"
	}
	return ""
}
