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
	r := newRigWith(t, Options{Reads: record.Level5, HoldLevel: time.Nanosecond})
	r.admin(&api.Command{AddValidator: &api.AddValidator{Name: "b", Address: "b:1", Replica: new(true)}})
	r.await("a replica is listed", func() bool { return r.State.Cluster().Roster.Member("b") != nil })
	r.options.Reads = record.Level6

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
	if level := levelAfter(func() {}); level != record.Level5 {
		t.Fatalf("the level is %d while the replica is out of reach", level)
	}
	r.OnLinkUp("b")
	saysOnControl := func(level uint32) func() {
		return func() { says(level)(); r.OnMessage("b", wire.Control, &wire.Message{}) }
	}
	if level := levelAfter(saysOnControl(uint32(record.Level5))); level != record.Level5 {
		t.Fatalf("the level is %d while the replica runs the older release", level)
	}
	wantStatus(api.FormatStatus{Level: 5, Newest: 6, WaitsFor: []string{"b"}})
	if level := levelAfter(saysOnControl(uint32(record.Level6) + 1)); level != record.Level6 {
		t.Fatalf("the level is %d once all read the next", level)
	}
	wantStatus(api.FormatStatus{Level: 6, Newest: 7, WaitsFor: []string{r.options.Name}})
	levelAfter(saysOnControl(uint32(record.Level6)))
	wantStatus(api.FormatStatus{Level: 6, Newest: 6, UpgradeComplete: true})
}
