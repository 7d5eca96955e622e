package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// timedFake gives its gateway a deadline of 10 s, and a share of 10 writes a second. Its clock is an hour behind the client's.
type timedFake struct {
	*fake
	// spoil, if set, changes each answer that has fates.
	spoil atomic.Pointer[func(*api.CheckInResult) error]
	asked atomic.Int64
}

const fakeDeadline = 10 * time.Second

func validatorsTime() time.Time { return time.Now().Add(-time.Hour).Truncate(time.Millisecond) }

func (f *timedFake) CheckIn(_ context.Context, request api.CheckIn) (result api.CheckInResult, epoch uint64, err error) {
	overdue := validatorsTime().Add(-fakeDeadline)
	result = api.CheckInResult{Deadline: api.Deadline{MS: uint32(fakeDeadline.Milliseconds()), OverdueBefore: api.TimeOf(overdue.UnixMilli())}, FatesIn: 1}
	for _, id := range request.Expire {
		created, _ := api.IDTime(id)
		result.Fates = append(result.Fates, map[bool]api.Fate{true: api.FateExpired, false: api.FateOpen}[created.Before(overdue)])
	}
	if spoil := f.spoil.Load(); len(request.Expire) > 0 {
		if f.asked.Add(1); spoil != nil {
			err = (*spoil)(&result)
		}
	}
	return result, 1, err
}

func connectTimed(t *testing.T) (*timedFake, *client.Gateway) {
	f := &timedFake{fake: newFake()}
	f.answer = func(n int, _ api.Write) (api.Result, error) {
		if n == 0 {
			return api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 100, Pace: 10}, nil
		}
		return api.Result{Outcome: api.Committed, Position: uint64(n), Pace: 10}, nil
	}
	_, gateway := connect(t, client.Config{Transports: []client.Transport{f}})
	if _, err := gateway.CheckIn(t.Context()); err != nil || gateway.Deadline() != fakeDeadline {
		t.Fatalf("the deadline is %v: %v", gateway.Deadline(), err)
	}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the gateway's timers
	return f, gateway
}

func payment(t *testing.T, n int, age time.Duration) *client.Entry {
	id, err := client.DeriveID(fmt.Sprint("pay-", n), validatorsTime().Add(-age))
	if err != nil {
		t.Error(err)
	}
	return &client.Entry{ID: id, Payload: []byte("pay")}
}

func TestAGatewayOverItsSharePaysItsNewestAndExpiresTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, offered = 30, 70
		f, gateway := connectTimed(t)
		var (
			calls      sync.WaitGroup
			paidAtOnce atomic.Int64
		)
		for n := range seconds * offered {
			time.Sleep(time.Second / offered)
			calls.Go(func() {
				began := time.Now()
				switch err, took := gateway.Write(t.Context(), payment(t, n, 0)), time.Since(began); {
				case err == nil && took < time.Second:
					paidAtOnce.Add(1)
				case err != nil && (!client.HasReason(err, api.Expired) || took < fakeDeadline), took > fakeDeadline+time.Second/2:
					t.Errorf("payment %d ended after %v with %v", n, took, err)
				}
			})
		}
		calls.Wait()
		if paid, asked := paidAtOnce.Load(), f.asked.Load(); paid < seconds*9 || asked > 4*seconds {
			t.Errorf("in %d s, %d were paid at once, and it took %d questions", seconds, paid, asked)
		}
	})
}

func TestOnlyAFateInTheCallsEpochExpiresAnEntry(t *testing.T) {
	for name, spoil := range map[string]func(*api.CheckInResult) error{
		"no majority":   func(*api.CheckInResult) error { return api.Errorf(api.NoLeader, "none") },
		"another epoch": func(r *api.CheckInResult) error { r.FatesIn = 2; return nil },
		"too few fates": func(r *api.CheckInResult) error { r.Fates = nil; return nil },
		"a new fate":    func(r *api.CheckInResult) error { r.Fates[0] = "pending"; return nil },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, gateway := connectTimed(t)
				overdue := payment(t, 1, time.Minute)
				f.spoil.Store(&spoil)
				for _, write := range []func(context.Context, ...*client.Entry) error{gateway.Write, gateway.WriteOrdered} {
					ctx, giveUp := context.WithTimeout(t.Context(), time.Minute)
					if err := write(ctx, overdue); overdue.Result.Outcome != api.Unknown || len(f.attempts) > 0 {
						t.Errorf("it ended with %v, after %d attempts", err, len(f.attempts))
					}
					giveUp()
				}
				f.spoil.Store(nil)
				if err := gateway.Write(t.Context(), overdue); !client.HasReason(err, api.Expired) || overdue.InDoubt {
					t.Errorf("with a sound answer it ended with %v", err)
				}
			})
		})
	}
}
