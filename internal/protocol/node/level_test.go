package node

import (
	"reflect"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestTheLevelRisesOnlyOnceEveryMemberReadsIt(t *testing.T) {
	r := newRigWith(t, Options{Reads: record.Level3, WatchClients: time.Nanosecond})
	r.admin(&api.Command{AddValidator: &api.AddValidator{Name: "b", Address: "b:1", Replica: new(true)}})
	r.await("a replica is listed", func() bool { return r.State.Cluster().Roster.Member("b") != nil })
	r.options.Reads = record.Level4

	levelAfter := func(eachTurn func()) record.Level {
		for range 100 {
			eachTurn()
			r.turn()
		}
		return r.State.Level()
	}
	wantStatus := func(want api.FormatStatus) {
		t.Helper()
		if got := r.Status().Format; !reflect.DeepEqual(*got, want) {
			t.Errorf("the status says %+v, want %+v", got, want)
		}
	}
	says := func(level uint32) func() {
		return func() { r.OnMessage("b", wire.Bulk, &wire.Message{Pulse: &wire.Pulse{RaftId: 7, ReadsLevel: level}}) }
	}
	if level := levelAfter(func() {}); level != record.Level3 {
		t.Fatalf("the level is %d while the replica is out of reach", level)
	}
	r.OnLinkUp("b")
	saysOnControl := func(level uint32) func() {
		return func() { says(level)(); r.OnMessage("b", wire.Control, &wire.Message{}) }
	}
	if level := levelAfter(saysOnControl(uint32(record.Level3))); level != record.Level3 {
		t.Fatalf("the level is %d while the replica runs release 0.4.0", level)
	}
	wantStatus(api.FormatStatus{Level: 3, Newest: 4, WaitsFor: []string{"b"}})
	if level := levelAfter(saysOnControl(uint32(record.Level4) + 1)); level != record.Level4 {
		t.Fatalf("the level is %d once all read level 2", level)
	}
	wantStatus(api.FormatStatus{Level: 4, Newest: 5, WaitsFor: []string{r.options.Name}})
	levelAfter(saysOnControl(uint32(record.Level4)))
	wantStatus(api.FormatStatus{Level: 4, Newest: 4, UpgradeComplete: true})
}

func TestAnOutdatedClientHoldsTheLevelUntilTheOperatorRaisesIt(t *testing.T) {
	r := newRigWith(t, Options{Reads: record.Level3, WatchClients: time.Nanosecond})
	if !r.State.Tolerates(api.OutdatedID, "shop") {
		t.Fatal("level 3 refuses what only level 4 should")
	}
	r.options.Reads = record.Level4
	for range 100 {
		r.turn()
	}
	want := api.FormatStatus{Level: 3, Newest: 4, HeldBy: []api.OutdatedRequest{{What: api.OutdatedID, Gateway: "shop", Validator: r.options.Name}}}
	if got := *r.Status().Format; !reflect.DeepEqual(got, want) {
		t.Fatalf("the status says %+v, want %+v", got, want)
	}
	r.admin(&api.Command{RaiseLevel: uint32(record.Level4)})
	r.await("the level rises", func() bool { return r.State.Level() == record.Level4 })
	if r.State.Tolerates(api.OutdatedID, "shop") {
		t.Error("level 4 lets the request through")
	}
}
