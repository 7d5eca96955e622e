package outboxes

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func TestAnOutboxHearsAtAnyValidatorWhatTheOthersSendAgain(t *testing.T) {
	var here, there Resends
	now := time.Unix(1e9, 0)
	checkIn := func(at *Resends, gateway, source uint32, age time.Duration, what api.Resending) api.Resending {
		now = now.Add(sendEvery)
		others := at.CheckIn(now, gateway, &api.CheckIn{Source: source, TimeUS: now.Add(-age).UnixMicro(), Resending: what, ResendingMS: 60_000})
		if m := here.Outgoing(now); m != nil {
			there.OnPeerNotices(now, m, false)
		}
		return others
	}
	want := func(when string, gateway, source uint32, want api.Resending) {
		t.Helper()
		for _, at := range []*Resends{&here, &there} {
			if got := checkIn(at, gateway, source, 0, api.ResendingNothing); got != want {
				t.Fatalf("%s, outbox %d of gateway %d hears %d, want %d", when, source, gateway, got, want)
			}
		}
	}
	if own := checkIn(&here, 1, 7, 0, api.ResendingPayments); own != api.ResendingNothing {
		t.Fatal("an outbox would wait for itself")
	}
	checkIn(&here, 1, 8, 0, api.ResendingVoids)
	want("at first", 1, 9, api.ResendingPayments)
	want("at first", 2, 9, api.ResendingNothing)
	checkIn(&here, 1, 7, time.Minute, api.ResendingNothing)
	want("after a check-in that was held up", 1, 9, api.ResendingPayments)
	checkIn(&here, 1, 7, 0, api.ResendingNothing)
	want("after the payments", 1, 9, api.ResendingVoids)
	now = now.Add(time.Minute)
	want("once the other has gone away", 1, 9, api.ResendingNothing)
	if here.Outgoing(now.Add(2 * longestNotice)); here.count+len(here.notices) > 0 {
		t.Errorf("it still holds %v", here.notices)
	}
}

func TestTheLeaderPassesANoticeOnOnce(t *testing.T) {
	var here, leader, there Resends
	now := time.Unix(1e9, 0)
	here.CheckIn(now, 1, &api.CheckIn{Source: 7, TimeUS: 1, Resending: api.ResendingVoids, ResendingMS: 60_000})
	leader.OnPeerNotices(now, here.Outgoing(now), true)
	m := leader.Outgoing(now)
	if m == nil {
		t.Fatal("the leader keeps it to itself")
	}
	there.OnPeerNotices(now, m, false)
	if got := there.CheckIn(now, 1, &api.CheckIn{Source: 8, TimeUS: 1}); got != api.ResendingVoids {
		t.Errorf("an outbox at the other follower hears %d", got)
	}
	if leader.OnPeerNotices(now, m, true); leader.Outgoing(now.Add(time.Second)) != nil || there.Outgoing(now) != nil {
		t.Error("it is passed on again")
	}
}
