package node

import (
	"reflect"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestTheLevelRisesOnlyOnceEveryMemberReadsIt(t *testing.T) {
	r := newRigWith(t, Options{Reads: record.Level1})
	r.admin(&api.Command{AddValidator: &api.AddValidator{Name: "b", Address: "b:1", Replica: new(true)}})
	r.await("a replica is listed", func() bool { return r.State.Cluster().Roster.Member("b") != nil })
	r.options.Reads = record.Level2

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
	if level := levelAfter(func() {}); level != record.Level1 {
		t.Fatalf("the level is %d while the replica is out of reach", level)
	}
	r.OnLinkUp("b")
	saysOnControl := func(level uint32) func() {
		return func() { says(level)(); r.OnMessage("b", wire.Control, &wire.Message{}) }
	}
	if level := levelAfter(saysOnControl(0)); level != record.Level1 {
		t.Fatalf("the level is %d while the replica runs release 0.1.0", level)
	}
	wantStatus(api.FormatStatus{Level: 1, Newest: 2, WaitsFor: []string{"b"}})
	if level := levelAfter(saysOnControl(uint32(record.Level2) + 1)); level != record.Level2 {
		t.Fatalf("the level is %d once all read level 2", level)
	}
	wantStatus(api.FormatStatus{Level: 2, Newest: 3, WaitsFor: []string{r.options.Name}})
	levelAfter(saysOnControl(uint32(record.Level2)))
	wantStatus(api.FormatStatus{Level: 2, Newest: 2, UpgradeComplete: true})
}
