package whole

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
)

// write names one in the log.
type write struct {
	gateway string
	id      api.ID
}

func (w write) String() string { return fmt.Sprintf("%s/%s", w.gateway, w.id) }

// void stands for the payload of a void. No other is empty.
const void = ""

// claim is an answer which said that a write is in the log.
type claim struct {
	write
	payload         string
	epoch, position uint64
	// to and at say who got the answer, and when.
	to string
	at time.Duration
}

func claimOf(to string, epoch uint64, r api.Record) claim {
	return claim{write: write{r.Gateway, r.ID}, payload: string(r.Payload), epoch: epoch, position: r.Position, to: to}
}

func (c claim) String() string {
	return fmt.Sprintf("%s was told at %.3f s that %s, with %.40q, is at %d in epoch %d", c.to, c.at.Seconds(), c.write, c.payload, c.position, c.epoch)
}

// refusal is an answer which said that a write would not commit from then on, while the epoch lasts.
type refusal struct {
	write
	why string
	at  time.Time
}

// ledger holds all that users have sent and been told.
type ledger struct {
	*story
	datesMayBeWrong bool

	mu       sync.Mutex
	sent     map[write][]string
	claims   []claim
	refusals []refusal
	// restores has the story's time of each.
	restores []time.Duration
}

// send must come before the first attempt with a payload, or with a void.
func (l *ledger) send(w write, payload string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sent == nil {
		l.sent = map[write][]string{}
	}
	l.sent[w] = append(l.sent[w], payload)
}

func (l *ledger) note(c claim) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.at = l.now()
	l.claims = append(l.claims, c)
}

func (l *ledger) noteRecords(to string, page api.Page) {
	l.checkEnd(to, page)
	for _, r := range page.Records {
		l.note(claimOf(to, page.Epoch, r))
	}
}

func (l *ledger) refuse(w write, why string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusals = append(l.refusals, refusal{w, why, time.Now()})
}

// noteRestore comes once the old validators are down.
func (l *ledger) noteRestore() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.restores = append(l.restores, l.now())
}

// restoreAfter returns the first that followed a time of the story.
func (l *ledger) restoreAfter(t time.Duration) (at time.Duration, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.restores, func(at time.Duration) bool { return at >= t }); i >= 0 {
		return l.restores[i], true
	}
	return 0, false
}

// anyClaim favours the latest.
func (l *ledger) anyClaim(d *dice) (c claim, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.claims) == 0 {
		return c, false
	}
	return l.claims[len(l.claims)-1-d.upTo(pick(d, 1, len(l.claims)))], true
}

func (l *ledger) judge(log *finalLog) {
	l.mu.Lock()
	claims, refusals, restores := l.claims, l.refusals, len(l.restores)
	for _, r := range log.records {
		if !slices.Contains(l.sent[write{r.Gateway, r.ID}], string(r.Payload)) || r.Void != (string(r.Payload) == void) {
			l.failf("nobody sent the record at %d: %+v", r.Position, r)
		}
	}
	l.mu.Unlock()

	// What a restore has undone must have been one log too.
	type place struct{ epoch, position uint64 }
	type sentIn struct {
		epoch uint64
		write
	}
	atPlace, ofWrite, lossy := map[place]claim{}, map[sentIn]claim{}, map[uint64]bool{}
	for _, c := range claims {
		if c.at >= log.asOf {
			break
		}
		if log.holds(c.epoch, c.position) {
			if c.position == 0 || c.position > uint64(len(log.records)) {
				l.failf("%s, but the log ends at %d", c, len(log.records))
			} else if r := log.records[c.position-1]; c.write != (write{r.Gateway, r.ID}) || c.payload != string(r.Payload) {
				l.failf("%s, but that holds %s/%s, with %.40q", c, r.Gateway, r.ID, r.Payload)
			}
			continue
		}
		l.reach("an undone write")
		lossy[log.undoneBy(c)] = true
		for _, other := range []claim{atPlace[place{c.epoch, c.position}], ofWrite[sentIn{c.epoch, c.write}]} {
			if other.to != "" && (other.write != c.write || other.payload != c.payload || other.position != c.position) {
				l.failf("%s, but %s", c, other)
			}
		}
		atPlace[place{c.epoch, c.position}], ofWrite[sentIn{c.epoch, c.write}] = c, c
	}
	if len(lossy) > restores || lossy[math.MaxUint64] {
		l.failf("writes were undone by the epochs %v, after %d restores", lossy, restores)
	}
	for _, no := range refusals {
		_, restored := l.restoreAfter(no.at.Sub(l.began) - answerTakes)
		if r := log.byWrite[no.write]; !restored && !l.datesMayBeWrong && len(r.Payload) > 0 && r.Time.After(no.at) {
			l.failf("%s committed at %d, after the final answer %q at %.3f s", no.write, r.Position, no.why, no.at.Sub(l.began).Seconds())
		}
	}
}

// answerTakes is longer than a cut can hold an answer back. One that comes after a restore may be from before.
const answerTakes = time.Minute

// undoneBy returns the epoch that took a claim's position, or math.MaxUint64 if the log does not descend from the claim's.
func (log *finalLog) undoneBy(c claim) uint64 {
	for epoch := c.epoch; ; {
		i := slices.IndexFunc(log.Recoveries, func(r api.Recovery) bool { return r.FromEpoch == epoch })
		if i < 0 {
			return math.MaxUint64
		}
		if epoch = log.Recoveries[i].Epoch; c.position > log.Recoveries[i].KeptThrough {
			return epoch
		}
	}
}
