package transfer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

func TestTimesThatWereSavedAsUnknownAreAskedOfEachPeer(t *testing.T) {
	now, folder := time.Unix(1e9, 0), memdisk.New()
	log, _, err := logstore.Open(folder, logstore.Options{})
	if err != nil {
		t.Fatal(err)
	}
	index, err := ids.Open(folder, nil, ids.Options{})
	if err != nil {
		t.Fatal(err)
	}
	anyTime, none := timeindex.Unknown(now.UnixMilli()), timeindex.Summary{}
	unknown, known := &wire.TrimmedTimes{Through: 9, Summary: anyTime.Append(nil)}, &wire.TrimmedTimes{Through: 9, Summary: none.Append(nil)}
	for _, last := range []*wire.TrimmedTimes{known, unknown} {
		roster := &wire.Roster{Members: []*wire.Member{{Name: "a", Voter: 1}, {Name: "b", Voter: 2}, {Name: "c", Voter: 3}}}
		p := &Planner{Log: log, State: &state.State{}, Peers: peers.New(now, peers.Self{Name: "c"}, quietHost{}, nil), CheckPeer: func(*wire.Checkpoint) error { return nil }}
		p.State.Restore(state.Snapshot{Checkpoint: &wire.Checkpoint{Cluster: &wire.Cluster{Roster: roster}, TrimmedTimes: unknown}})
		p.Peers.Learn(roster)
		asked, theirs := 0, map[string]*wire.TrimmedTimes{"a": unknown, "b": last}
		p.Now, p.Random = func() time.Time { return now }, rand.New(rand.NewPCG(1, 1))
		p.Send = func(peer string, _ wire.Lane, m *wire.Message) {
			asked++
			p.OnFetched(peer, &wire.Fetched{Request: m.Fetch.Request, Checkpoint: &wire.Checkpoint{TrimmedTimes: theirs[peer]}})
		}
		p.Peers.OnLinkUp(now, "a")
		p.Peers.OnLinkUp(now, "b")
		for range 60 {
			now = now.Add(time.Second)
			for _, m := range roster.Members[:2] {
				p.Peers.OnMessage(now, m.Name, wire.Bulk, &wire.Message{Pulse: &wire.Pulse{RaftId: m.Voter}})
				p.Peers.OnMessage(now, m.Name, wire.Control, &wire.Message{})
			}
			p.Advance(now, Situation{Index: index})
		}
		if got := p.State.TrimmedTimes(); got != last || asked != 2 {
			t.Errorf("after %d requests the times are %v, want %v", asked, got, last)
		}
	}
}
