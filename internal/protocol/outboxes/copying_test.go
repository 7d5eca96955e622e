package outboxes

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// voters is five validators that restart and are cut off.
type voters struct {
	now      time.Time
	tables   [5]*Table
	cutOff   [5]bool
	joinedAt [5]time.Time
}

func newVoters() *voters {
	v := &voters{now: time.Unix(1e9, 0)}
	for i := range v.tables {
		v.restart(i)
	}
	return v
}

func (v *voters) restart(i int) { v.tables[i], v.joinedAt[i] = New(v.now, wallClock), v.now }

func (v *voters) inReach(of int) (peers []Voter) {
	for i := range v.tables {
		if linked := v.joinedAt[i]; i != of && !v.cutOff[i] && !v.cutOff[of] {
			if v.joinedAt[of].After(linked) {
				linked = v.joinedAt[of]
			}
			peers = append(peers, Voter{strconv.Itoa(i), linked})
		}
	}
	return peers
}

func (v *voters) run(d time.Duration) {
	for range d / summarizeEvery {
		v.now = v.now.Add(summarizeEvery)
		for i, table := range v.tables {
			for m := table.Outgoing(v.now); m != nil; m = table.Outgoing(v.now) {
				for _, peer := range v.inReach(i) {
					v.tables[peer.Name[0]-'0'].OnPeerReports(v.now, m, registered)
				}
			}
			table.Summarize(v.now, calm, name)
			table.Copy(v.now, v.inReach(i), len(v.tables), true, func(peer string, m *wire.Outboxes) {
				page := v.tables[peer[0]-'0'].Page(v.now, m.PageWanted)
				table.OnPeerReports(v.now, page, registered)
				table.OnPage(v.now, peer, page, registered)
			})
		}
	}
}

func TestEmptyOutboxesOutlastARollingRestart(t *testing.T) {
	const gateways = 3 * maxSent
	v := newVoters()
	v.tables[0].Take(v.now, 7, api.OutboxReport{Given: true, Source: 9})
	v.run(time.Second)
	for gateway := range uint32(gateways) {
		v.tables[gateway%5].Take(v.now, 1+5*gateway, api.OutboxReport{Given: true, Source: 1})
	}
	for i := range v.tables {
		v.run(4 * time.Second)
		v.restart(i)
	}
	v.run(4 * time.Second)
	for i, table := range v.tables {
		got := table.Status().Coverage
		if got.Outboxes != gateways+1 || got.KnownSeconds != 25 || got.Stalest[0] != (api.StaleOutbox{Gateway: "7", Source: 9, ReportAgeSeconds: 25}) {
			t.Errorf("validator %d says %+v", i, got)
		}
	}
}

func TestNoValidatorClaimsToRememberAnOutboxThatItLacks(t *testing.T) {
	var lacking, remembered int
	for seed := range uint64(100) {
		v, random, heard := newVoters(), rand.New(rand.NewPCG(seed, 2)), map[uint32]time.Time{}
		for step := range uint32(60) {
			switch i := random.IntN(len(v.tables)); random.IntN(8) {
			case 0:
				v.restart(i)
			case 1:
				for _, i := range random.Perm(len(v.tables))[:1+i] {
					v.restart(i)
				}
			case 2, 3:
				v.cutOff[i], v.joinedAt[i] = random.IntN(3) == 0, v.now
			default:
				if len(v.inReach(i)) >= 2 {
					v.tables[i].Take(v.now, 1+step, api.OutboxReport{Given: true, Source: 1})
					heard[1+step] = v.now
				}
			}
			v.run(time.Duration(1+random.IntN(6)) * summarizeEvery)
			for i, table := range v.tables {
				for gateway, at := range heard {
					switch got := table.Gateway(v.now, gateway, ""); {
					case got.KnownSeconds < v.now.Sub(at).Seconds():
						lacking++
					case got.Reported:
						remembered++
					default:
						t.Fatalf("seed %d: validator %d lacks a report that is %v old, and says %+v", seed, i, v.now.Sub(at), got)
					}
				}
			}
		}
	}
	if lacking == 0 || remembered == 0 {
		t.Errorf("%d reports were within a validator's memory, and %d beyond", remembered, lacking)
	}
}

func TestAnOutboxThatMadeRoomIsBeyondWhatIsKnown(t *testing.T) {
	v := newVoters()
	v.run(time.Minute)
	for source := range uint32(maxOutboxes + 1) {
		v.tables[0].Take(v.now, 7, api.OutboxReport{Given: true, Source: 1 + source})
		v.run(summarizeEvery)
	}
	if got := v.tables[1].Gateway(v.now, 7, ""); got.Outboxes[0].Source != 2 || got.KnownSeconds != (maxOutboxes+1)*summarizeEvery.Seconds() {
		t.Errorf("the list begins with %+v, and goes back %v s", got.Outboxes[0], got.KnownSeconds)
	}
}

func BenchmarkOneStepOfASurvey(b *testing.B) {
	now := time.Unix(1e9, 0)
	table := New(now, wallClock)
	for gateway := range uint32(registered) {
		table.Take(now, 1+gateway, api.OutboxReport{Given: true, Source: 1})
	}
	for b.Loop() {
		table.cover(now, name)
	}
}
