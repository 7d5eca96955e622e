package state

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestFloorsNeverFallAndStayFew(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var floors Floors
		var covered []int64
		for range 60 {
			at := random.Int64N(floorGap << random.IntN(20))
			last := at + random.Int64N(3)*floorGap
			earlier, copied := floors, slices.Clone(floors)
			floors, covered = floors.With(Floors{at, last}), append(covered, at, last)
			if !slices.Equal(earlier, copied) || len(floors) > 2*maxSpans || !slices.IsSorted(floors) || floors.Cover(slices.Max(covered)+1) ||
				slices.ContainsFunc(covered, func(at int64) bool { return !floors.Cover(at) }) {
				t.Fatalf("seed %d: %v with %d to %d makes %v", seed, copied, at, last, floors)
			}
		}
	}
}

func TestFloorsFromFastClocksLeaveThePresentOpen(t *testing.T) {
	const minute, hour, now int64 = 60_000, 60 * 60_000, 1_000_000 * 60_000
	for _, ahead := range []int64{hour, 365 * 24 * hour} {
		var floors Floors
		for days := int64(20); days >= 0; days-- {
			floors = floors.With(Floors{now - days*24*hour, now - days*24*hour})
		}
		for i := range ahead / hour / 100 { // a long spell, with an expiry now and then
			floors = floors.With(Floors{now + ahead + 5*i*minute, now + ahead + 5*i*minute})
		}
		floors = floors.With(Floors{now + ahead, now + ahead}).With(Floors{now + 10*minute, now + 10*minute})
		if floors.Cover(now + 11*minute) {
			t.Errorf("after clocks were %d ms ahead, the floors are %v", ahead, floors)
		}
	}
}

func TestPackedFloorsAreAsStored(t *testing.T) {
	spans := PackFloors([]*wire.GatewayDeadline{{Gateway: 9, Floors: []int64{990, 995}}, {Gateway: 2, Floors: []int64{10, 10, 1000, 1400}}})
	var unpacked []int64
	for gateway, span := range unpackFloors(spans) {
		unpacked = append(append(unpacked, int64(gateway)), span...)
	}
	if !slices.Equal(spans, []int64{2, 10, 0, 0, 990, 400, 7, -10, 5}) || !slices.Equal(unpacked, []int64{2, 10, 10, 2, 1000, 1400, 9, 990, 995}) {
		t.Errorf("they pack to %v, and unpack to %v", spans, unpacked)
	}
}

// timed has a gateway with a deadline of 10 s, and a floor at 1,000 s.
func timed(t *testing.T) *State {
	s := founded(t)
	mustApply(t, s, &wire.Command{RaiseLevel: uint32(record.Level6)})
	mustRun(t, s, add("bank", "shop"))
	mustRun(t, s, api.Command{SetDeadline: &api.SetDeadline{Names: []string{"bank"}, MS: 10_000}})
	raise(t, s, s.Cluster().Epoch, 1000)
	return s
}

func raise(t *testing.T, s *State, epoch uint64, second int64) {
	mustApply(t, s, &wire.Command{RaiseFloors: &wire.RaiseFloors{Epoch: epoch, Spans: []int64{1, 1000 * second, 0}}})
}

// expectStandings takes the time of day, and those of some IDs of the first gateway, in seconds.
func expectStandings(t *testing.T, s *State, now int64, want map[int64]Standing) {
	t.Helper()
	var loaded State
	loaded.Restore(s.Snapshot())
	for created, standing := range want {
		key := record.Key{Gateway: 1, ID: api.ID{8: 0x80}}
		binary.BigEndian.PutUint64(key.ID[:], uint64(1000*created)<<16|7<<12)
		for _, s := range []*State{s, &loaded} {
			if got := s.Deadlines().Standing(key, time.Unix(now, 0)); got != standing {
				t.Errorf("an ID of %d s stands at %d at %d s, want %d", created, got, now, standing)
			}
		}
	}
}

func TestAnExemptionKeepsAChanceButTakesNoFloorBack(t *testing.T) {
	s := timed(t)
	exemptions := []*wire.GatewayDeadline{{Gateway: 1, Exempt: []int64{999_000, 1_002_000}}, {Gateway: 2, Exempt: []int64{5, 5}}}
	mustApply(t, s, &wire.Command{RaiseFloors: &wire.RaiseFloors{Epoch: api.FirstEpoch, Exemptions: exemptions}})
	raise(t, s, api.FirstEpoch, 1500)
	mustRun(t, s, api.Command{SetDeadline: &api.SetDeadline{Names: []string{"bank"}, MS: 5000}})
	expectStandings(t, s, 2000, map[int64]Standing{998: Overdue, 999: Exempt, 1000: Floored, 1002: Exempt, 1003: Overdue, 1500: Floored})
}

func TestAFloorOutlastsTheClocksTheDeadlineAndAGrowth(t *testing.T) {
	s := timed(t)
	expectStandings(t, s, 2000, map[int64]Standing{1000: Floored, 1001: Overdue, 1989: Overdue, 1990: InTime})
	expectStandings(t, s, 5, map[int64]Standing{1000: Floored, 1001: InTime})
	mustApply(t, s, &wire.Command{BeginEpoch: &wire.Recovery{Epoch: 7, InLog: true, Lossless: true}})
	raise(t, s, api.FirstEpoch, 1001)
	expectStandings(t, s, 2000, map[int64]Standing{1000: Floored, 1001: Overdue})
	mustRun(t, s, api.Command{SetDeadline: &api.SetDeadline{Names: []string{"bank"}}})
	expectStandings(t, s, 2000, map[int64]Standing{1000: Floored, 1001: InTime})
}

func TestARestoreExemptsWhatItMayHaveUndone(t *testing.T) {
	for name, lose := range map[string]func(*State){
		"in the log": func(s *State) { mustApply(t, s, BeginEpoch(7, 0, record.Mark{})) },
		"by force": func(s *State) {
			forced, err := s.Snapshot().Force(Forcing{Index: s.Index() + 1, Epoch: 7, Members: []*wire.Member{{Name: "a", Voter: 9}}})
			if err != nil {
				t.Fatal(err)
			}
			forced.Grant(nil)
			s.Restore(forced)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := timed(t)
			start := func(now int64) {
				mustApply(t, s, &wire.Command{RaiseFloors: &wire.RaiseFloors{Epoch: 7, Start: s.DeadlineStartDue(time.Unix(now, 0))}})
			}
			lose(s)
			start(2000) // while the keys are suspended
			expectStandings(t, s, 5000, map[int64]Standing{1000: Exempt, 4000: Exempt, 4995: InTime})
			mustRun(t, s, api.Command{ConfirmKeys: true})
			start(9e9) // by fast clocks
			expectStandings(t, s, 5000, map[int64]Standing{4000: Exempt})
			start(3000)
			start(3500)
			expectStandings(t, s, 5000, map[int64]Standing{1000: Exempt, 3000: Exempt, 3001: Overdue})
		})
	}
}

func TestAFirstDeadlineSparesOnlyWhatARestoreMayHaveUndone(t *testing.T) {
	s := founded(t)
	s.Cluster().RaisedLevel = uint32(record.Level5)
	mustRun(t, s, add("bank"))
	mustApply(t, s, BeginEpoch(7, 0, record.Mark{}))
	mustRun(t, s, api.Command{ConfirmKeys: true})
	if s.DeadlineStartDue(time.Unix(2000, 0)) != nil {
		t.Error("a start is due at a level that has none")
	}
	mustApply(t, s, &wire.Command{RaiseLevel: uint32(record.Level6)})
	mustApply(t, s, &wire.Command{RaiseFloors: &wire.RaiseFloors{Epoch: 7, Start: s.DeadlineStartDue(time.Unix(3000, 0))}})
	mustRun(t, s, api.Command{SetDeadline: &api.SetDeadline{Names: []string{"bank"}, MS: 10_000}})
	expectStandings(t, s, 5000, map[int64]Standing{3000: Exempt, 3001: Overdue})
}

func TestADeadlineIsChecked(t *testing.T) {
	for _, millis := range []uint32{999, 86_400_001} {
		if Validate(&api.Command{SetDeadline: &api.SetDeadline{Names: []string{"bank"}, MS: millis}}) == nil {
			t.Errorf("%d ms is taken", millis)
		}
	}
	if run(t, timed(t), api.Command{SetDeadline: &api.SetDeadline{Names: []string{"nobody"}, MS: 1000}}) == nil {
		t.Error("an unknown gateway gets a deadline")
	}
}
