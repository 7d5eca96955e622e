package node

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

func TestWeighEpochs(t *testing.T) {
	const second = time.Second
	members := func(voters int) *wire.Roster {
		roster := &wire.Roster{Members: []*wire.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "replica", Replica: true}}}
		for i := range voters {
			roster.Members[i].Voter = uint64(i + 1)
		}
		return roster
	}
	var (
		starting   = epochView{roster: members(3), replayed: true}
		leaderless = epochView{roster: members(3), replayed: true, running: true}
		working    = epochView{roster: members(3), replayed: true, running: true, works: true}
		restored   = epochView{roster: members(1), replayed: true, running: true, awaitsRejoins: true}
		replaying  = epochView{roster: members(1), awaitsRejoins: true}
	)
	higher := func(v epochView) epochView { v.higher = "c"; return v }
	higherWorks := func(v epochView) epochView { v.higher, v.higherWorks = "c", true; return v }
	lower := func(v epochView, names ...string) epochView { v.lower = names; return v }
	ownWorks := func(v epochView) epochView { v.works = true; return v }
	removed := func(v epochView) epochView { v.messengerRemoved = true; return v }

	// A step's view is weighed at every tick for as long as it lasts, and must get that verdict each time.
	type step struct {
		view  epochView
		lasts time.Duration
		want  verdict
	}
	for name, steps := range map[string][]step{
		"an outage alone stops nobody":                     {{working, second, goOn}, {leaderless, time.Minute, goOn}},
		"a restore beside a live cluster does not stop it": {{higher(working), time.Minute, goOn}},
		"nor does it in an election": {
			{higher(working), second, goOn}, {higher(leaderless), 5 * second, doubted}, {higher(working), time.Minute, goOn},
		},
		"nor a member that restarts":                      {{higher(starting), 2 * second, listening}, {higher(ownWorks(starting)), time.Minute, goOn}},
		"of two epochs that take writes, the lower stops": {{higherWorks(working), tick, superseded}},
		"an old folder gives no copy, and then stops":     {{higher(starting), listenFor + tick, listening}, {higher(starting), tick, superseded}},
		"it stops even if the messenger has gone": {
			{higher(starting), tick, listening}, {starting, listenFor, listening}, {starting, tick, superseded},
		},
		"it stops at once if the higher epoch works": {{higherWorks(starting), tick, superseded}},
		"a survivor that has long had no leader stops at once": {
			{working, second, goOn}, {leaderless, workingFor, goOn}, {higher(leaderless), tick, superseded},
		},
		"a leader that wakes from a freeze gives no copy, and then stops": {
			{higher(working), second, goOn}, {higher(leaderless), workingFor, doubted}, {higher(leaderless), tick, superseded},
		},
		"a messenger that goes while this epoch counts as working is forgotten": {
			{working, second, goOn}, {higher(leaderless), second, doubted}, {leaderless, workingFor - second, doubted}, {leaderless, time.Minute, goOn},
		},
		"a member that missed a removal hears of it in time": {
			{higher(starting), 2 * second, listening}, {removed(starting), tick, goOn}, {leaderless, time.Minute, goOn},
		},

		"a stray restore yields at once to a majority": {{lower(restored, "b", "c"), tick, outlived}},
		"but only once it has read its log":            {{lower(replaying, "b", "c"), time.Minute, goOn}, {lower(restored, "b", "c"), tick, outlived}},
		"it yields to a minority whose word lasts":     {{lower(restored, "b"), workingFor + tick, goOn}, {lower(restored, "b"), tick, outlived}},
		"a replica makes no majority":                  {{lower(restored, "b", "replica"), second, goOn}},
		"a leader that wakes from a freeze ends no recovery": {
			{lower(restored, "b"), 6 * second, goOn}, {restored, tick, goOn}, {lower(restored, "b"), 6 * second, goOn}, {restored, time.Minute, goOn},
		},
		"one folder of a higher epoch yields if its voters work in a lower": {{lower(starting, "b", "c"), tick, outlived}},
		"it does not while its epoch can have a majority":                   {{lower(leaderless, "b"), time.Minute, goOn}},
		"an epoch that works yields to no lower one":                        {{lower(working, "b", "c"), time.Minute, goOn}},
	} {
		t.Run(name, func(t *testing.T) {
			var times epochTimes
			now := time.Unix(1e9, 0)
			for i, s := range steps {
				for passed := time.Duration(0); passed < s.lasts; passed, now = passed+tick, now.Add(tick) {
					var got verdict
					if got, times = weighEpochs(now, s.view, times); got != s.want {
						t.Fatalf("%v into step %d the verdict is %d, want %d", passed, i+1, got, s.want)
					}
				}
			}
		})
	}
}
