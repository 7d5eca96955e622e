package outboxes

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func say(at *Turns, gateway uint32, c *api.CheckIn) (result api.CheckInResult) {
	at.CheckIn(gateway, c, api.TurnLength, &result)
	return result
}

func TestTurnsAdvanceOnlyWhileTheLogTakesWritesAndNoOtherOutboxGoesFirst(t *testing.T) {
	now := time.Unix(1e9, 0)
	table := tableAt(now)
	for i, step := range []struct {
		epoch   uint64
		seconds int
		taking  bool
		other   api.Resending
		want    api.Turn
	}{
		{1, 60, true, api.ResendingNothing, api.TurnVoids}, // its first second does not count
		{1, 1, true, api.ResendingNothing, api.TurnAll},
		{2, 29, true, api.ResendingNothing, api.TurnAnswered},
		{2, 600, false, api.ResendingNothing, api.TurnAnswered},
		{2, 2, true, api.ResendingNothing, api.TurnFound},
		{2, 600, true, api.ResendingPayments, api.TurnAnswered},
		{2, 14, true, api.ResendingVoids, api.TurnFound},
		{2, 600, true, api.ResendingVoids, api.TurnVoids},
		{2, 1, true, api.ResendingNothing, api.TurnAll},
	} {
		for range step.seconds {
			now = now.Add(time.Second)
			table.Follow(now, step.epoch, step.taking)
			say(&table.Turns, 1, &api.CheckIn{Source: 7, TimeUS: now.UnixMicro(), Resending: step.other, ResendingMS: 120_000})
		}
		if got := say(&table.Turns, 1, &api.CheckIn{Source: 8, TimeUS: 1}).Turn; got != step.want {
			t.Fatalf("after step %d the turn is %d, want %d", i, got, step.want)
		}
	}
}

func TestAValidatorThatJoinsLateTakesTheLeadersTurnOnceItHasListened(t *testing.T) {
	now := time.Unix(1e9, 0)
	leader, late, elsewhere := tableAt(now), tableAt(now), tableAt(now)
	for second := range 700 {
		now = now.Add(time.Second)
		leader.Follow(now, 2, true)
		if second < 25 || second >= 100 && second < 600 { // it joins, and is later cut off
			continue
		}
		late.Follow(now, 2, true)
		elsewhere.Follow(now, 3, false)
		served := leader.Served(now)
		late.OnServed(served)
		elsewhere.OnServed(served)
		want, checked := map[int]api.Turn{
			31: api.TurnAnswered, 33: api.TurnFound, 45: api.TurnVoids, 60: api.TurnAll, 605: api.TurnAnswered, 610: api.TurnFound, 615: api.TurnAll,
		}[second]
		if got := say(&late.Turns, 1, &api.CheckIn{Source: 8, TimeUS: 1}).Turn; checked && got != want {
			t.Errorf("after %d s the turn is %d, want %d", second, got, want)
		}
	}
	if elsewhere.Turns.missed != 0 {
		t.Error("a validator in another epoch has taken that time")
	}
}

func TestBesideAnOlderReleaseVoidsWaitForAnOutboxThatCountsByItself(t *testing.T) {
	for seconds, want := range map[time.Duration]api.Turn{29: api.TurnAnswered, 30: api.TurnFound, 74: api.TurnFound, 75: api.TurnVoids, 90: api.TurnAll} {
		turns := Turns{Mixed: true}
		turns.Serve(seconds * time.Second)
		if got := say(&turns, 1, &api.CheckIn{Source: 8, TimeUS: 1}).Turn; got != want {
			t.Errorf("after %d s the turn is %d, want %d", seconds, got, want)
		}
	}
}

func TestAnOutboxHearsAtAnyValidatorWhatTheOthersSendAgain(t *testing.T) {
	var here, there Turns
	now := time.Unix(1e9, 0)
	checkIn := func(at *Turns, gateway, source uint32, age time.Duration, what api.Resending) api.Resending {
		now = now.Add(sendEvery)
		here.Serve(sendEvery)
		there.Serve(sendEvery)
		others := say(at, gateway, &api.CheckIn{Source: source, TimeUS: now.Add(-age).UnixMicro(), Resending: what, ResendingMS: 60_000}).OthersResending
		if m := here.Outgoing(now); m != nil {
			there.OnPeerNotices(m, false)
		}
		return others
	}
	want := func(when string, gateway, source uint32, want api.Resending) {
		t.Helper()
		for _, at := range []*Turns{&here, &there} {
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
	here.Serve(time.Minute)
	there.Serve(time.Minute)
	want("once the other has gone away", 1, 9, api.ResendingNothing)
	here.Serve(2 * longestNotice)
	if here.Outgoing(now.Add(time.Second)); here.count+len(here.notices) > 0 {
		t.Errorf("it still holds %v", here.notices)
	}
}

func TestTheLeaderPassesANoticeOnOnce(t *testing.T) {
	var here, leader, there Turns
	now := time.Unix(1e9, 0)
	say(&here, 1, &api.CheckIn{Source: 7, TimeUS: 1, Resending: api.ResendingVoids, ResendingMS: 60_000})
	leader.OnPeerNotices(here.Outgoing(now), true)
	m := leader.Outgoing(now)
	if m == nil {
		t.Fatal("the leader keeps it to itself")
	}
	there.OnPeerNotices(m, false)
	if got := say(&there, 1, &api.CheckIn{Source: 8, TimeUS: 1}).OthersResending; got != api.ResendingVoids {
		t.Errorf("an outbox at the other follower hears %d", got)
	}
	if leader.OnPeerNotices(m, true); leader.Outgoing(now.Add(time.Second)) != nil || there.Outgoing(now) != nil {
		t.Error("it is passed on again")
	}
}
