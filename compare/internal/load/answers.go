package load

import (
	"context"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
)

// Check compares what a system answered with what it stored.
type Check struct {
	Stored int64 `json:"stored"`
	// Late was stored although its client gave up. That is wasted work, but no fault.
	Late       int64    `json:"late"`
	Violations []string `json:"violations,omitempty"`
}

// pageEntries lets the answers grow without a long copy in the middle of a measurement.
const pageEntries = 1 << 16

type entry struct {
	place   uint64
	outcome Outcome
	told    bool // to the ledger
}

// answers hands out a run's IDs and remembers the answer to each.
type answers struct {
	first ID

	mu     sync.Mutex
	issued uint64
	pages  []*[pageEntries]entry
}

func newAnswers() *answers { return &answers{first: firstID(time.Now())} }

func (a *answers) at(n uint64) *entry { return &a.pages[n/pageEntries][n%pageEntries] }

// issue returns count new writes, with consecutive IDs.
func (a *answers) issue(count int) []Write {
	a.mu.Lock()
	from := a.issued
	a.issued += uint64(count)
	for uint64(len(a.pages))*pageEntries < a.issued {
		a.pages = append(a.pages, new([pageEntries]entry))
	}
	a.mu.Unlock()

	writes := make([]Write, count)
	for i := range writes {
		writes[i].ID = a.first.WithNumber(from + uint64(i))
	}
	return writes
}

func (a *answers) note(writes []Write) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, w := range writes {
		*a.at(w.ID.Number()) = entry{place: w.Place, outcome: w.Outcome}
	}
}

// Name and Key make the run one gateway's, for the lab's ledger.
func (a *answers) Name(uint32) string { return "the run" }

func (a *answers) Key(_ string, id *api.ID) (check.Key, bool) {
	n := ID(*id).Number()
	return check.Key{Seq: uint32(n)}, ID(*id).WithNumber(0) == a.first && n < a.issued
}

// check reads the target back. It may be called once, when no write is in flight. The ledger
// hears of a write only with its record, since it would hold too much if it heard of all first.
// Some modes give every record the place zero, which is no position, so each is one higher there.
func (a *answers) check(ctx context.Context, target Target) (c Check, err error) {
	var violations check.Violations
	ledger := check.NewLedger(1, a, &violations)
	outcomes := [...]api.Outcome{Unknown: api.Unknown, Committed: api.Committed, Refused: api.Refused}
	tell := func(n uint64) {
		if e := a.at(n); !e.told {
			body := a.first.WithNumber(n).Body()
			sent := &check.Attempt{Key: check.Key{Seq: uint32(n)}, Digest: xxh3.Hash(body[:target.BodyBytes()])}
			ledger.Sending(sent)
			ledger.Answered(sent, &api.Result{Outcome: outcomes[e.outcome], Position: e.place + 1})
			e.told = true
		}
	}
	err = target.ReadBack(ctx, a.first.WithNumber(a.issued-1), func(id ID, body []byte, place uint64) {
		a.mu.Lock()
		defer a.mu.Unlock()
		c.Stored++
		key, ours := a.Key("", (*api.ID)(&id))
		if !ours {
			violations.Add(check.NeverSent, "%x is at %d", id, place)
			return
		}
		if a.at(id.Number()).outcome == Unknown {
			c.Late++
		}
		tell(id.Number())
		ledger.Logged(key, place+1, xxh3.Hash(body))
	})
	if err != nil {
		return Check{}, err
	}
	for n := range a.issued {
		if a.at(n).outcome == Committed {
			tell(n)
		}
	}
	ledger.Finish(func(uint64) bool { return false })
	c.Violations = violations.List()
	return c, nil
}
