package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// These tests run on synctest's clock, so their times are exact on any machine.

func TestWriteRetriesUnderTheSameID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := script(refusal(700, 0), api.Result{Outcome: api.Unknown, Reason: api.LeaderLost})
		_, gateway := connect(t, client.Config{}, validator)
		entry := &client.Entry{Payload: []byte("pay")}
		if err := gateway.Write(t.Context(), entry); err != nil || entry.Result.Position != 1 || entry.InDoubt {
			t.Fatalf("got %v and %+v", err, entry)
		}
		if len(validator.attempts) != 3 {
			t.Fatalf("%d attempts, want 3", len(validator.attempts))
		}
		public := [api.KeyBytes]byte(testKey.PublicKey())
		for _, a := range validator.attempts {
			signed := api.AppendSigned(nil, testLog, "shop", entry.ID, []byte("pay"))
			if a.ID != entry.ID || !api.Verify(api.Ed25519, &public, signed, a.Signature) {
				t.Errorf("an attempt has ID %s or a bad signature; want %s", a.ID, entry.ID)
			}
		}
		if waited := validator.attempts[1].at.Sub(validator.attempts[0].at); waited != 700*time.Millisecond {
			t.Errorf("it came back after %v, and the hint was 700ms", waited)
		}
	})
}

func TestARefusalPausesTheWholeGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := script(refusal(2000, 5))
		_, gateway := connect(t, client.Config{}, validator)
		list := entries(2)
		failure, _ := errors.AsType[*client.WriteError](gateway.TryWrite(t.Context(), list[0]))
		wantResult(t, list[0], api.Refused, api.OverShare)
		if failure == nil || failure.ID != list[0].ID || failure.RetryAfter() < 2*time.Second {
			t.Fatalf("the error is %v", failure)
		}

		time.Sleep(1500 * time.Millisecond)
		failure, _ = errors.AsType[*client.WriteError](gateway.TryWrite(t.Context(), list[1]))
		wantResult(t, list[1], api.Refused, client.Paused)
		if len(validator.attempts) != 1 || failure.RetryAfter().Round(10*time.Millisecond) != 500*time.Millisecond {
			t.Fatalf("%d attempts, and told to wait %v", len(validator.attempts), failure.RetryAfter())
		}

		time.Sleep(failure.RetryAfter())
		if gateway.TryWrite(t.Context(), list...) == nil || !list[0].Committed() {
			t.Fatalf("after the pause it must send exactly one write: %+v, %+v", list[0], list[1])
		}
		wantResult(t, list[1], api.Refused, client.Paused)
	})
}

func TestARefusalAfterAnUnknownOutcomeStaysUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := newFake()
		validator.answer = func(n int, _ api.Write) (api.Result, error) {
			if n == 0 {
				return api.Result{}, io.ErrUnexpectedEOF
			}
			return refusal(100, 0), nil
		}
		_, gateway := connect(t, client.Config{}, validator)
		entry := entries(1)[0]
		for _, reason := range []api.Reason{client.NoAnswer, client.Paused, api.OverShare} {
			if reason == api.OverShare {
				time.Sleep(time.Second)
			}
			if gateway.TryWrite(t.Context(), entry) == nil {
				t.Fatal("no error")
			}
			wantResult(t, entry, api.Unknown, reason)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := gateway.Write(ctx, entry); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("the error is %v", err)
		}
		wantResult(t, entry, api.Unknown, api.OverShare)
	})
}

func TestEveryKindOfCallerKeepsThePace(t *testing.T) {
	const pace, writes = 20, 400
	callers := map[string]func(ctx context.Context, g *client.Gateway, list []*client.Entry){
		"one batch": func(ctx context.Context, g *client.Gateway, list []*client.Entry) { _ = g.Write(ctx, list...) },
		"one after another": func(ctx context.Context, g *client.Gateway, list []*client.Entry) {
			for _, entry := range list {
				_ = g.Write(ctx, entry)
			}
		},
		"many goroutines": func(ctx context.Context, g *client.Gateway, list []*client.Entry) {
			var group sync.WaitGroup
			for _, entry := range list {
				group.Go(func() { _ = g.Write(ctx, entry) })
			}
			group.Wait()
		},
		"trying and sleeping": func(ctx context.Context, g *client.Gateway, list []*client.Entry) {
			for {
				failure, failed := errors.AsType[*client.WriteError](g.TryWrite(ctx, list...))
				if !failed {
					return
				}
				time.Sleep(failure.RetryAfter())
			}
		},
	}
	for name, send := range callers {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				validator := newFake()
				validator.answer = func(n int, _ api.Write) (api.Result, error) {
					if n == 0 {
						return refusal(10, pace), nil
					}
					return api.Result{Pace: pace}, nil
				}
				_, gateway := connect(t, client.Config{}, validator)
				if gateway.TryWrite(t.Context(), entries(1)...) == nil {
					t.Fatal("the first write was not refused")
				}
				began := time.Now()
				send(t.Context(), gateway, entries(writes))
				rate := writes / time.Since(began).Seconds()
				if validator.position != writes || rate < 0.9*pace || rate > 1.1*pace {
					t.Fatalf("%d writes at %.1f a second, want %d at %d", validator.position, rate, writes, pace)
				}

				time.Sleep(time.Second)
				if err := gateway.TryWrite(t.Context(), entries(100)...); err != nil {
					t.Errorf("a gateway that had nothing waiting is still paced: %v", err)
				}
			})
		})
	}
}

func TestEachEntryOfABatchHasItsOwnResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := script(api.Result{}, api.Result{Outcome: api.Invalid, Reason: api.Conflict}, refusal(5, 0))
		_, gateway := connect(t, client.Config{}, validator)
		list := append(entries(3), &client.Entry{Payload: make([]byte, api.MaxPayloadBytes+1)})
		failure, _ := errors.AsType[*client.WriteError](gateway.Write(t.Context(), list...))
		wantResult(t, list[0], api.Committed, "")
		wantResult(t, list[1], api.Invalid, api.Conflict)
		wantResult(t, list[2], api.Committed, "")
		wantResult(t, list[3], api.Invalid, api.TooLarge)
		if failure == nil || failure.ID != list[1].ID || len(validator.attempts) != 4 {
			t.Errorf("the error is %v after %d attempts", failure, len(validator.attempts))
		}
	})
}

func TestAnEntryThatIsGivenOtherContentIsSentAgain(t *testing.T) {
	for what, change := range map[string]func(*client.Entry){
		"a payload":        func(e *client.Entry) { e.Payload = []byte("refund") },
		"a byte, in place": func(e *client.Entry) { e.Payload[0]++ },
		"a leg":            func(e *client.Entry) { e.Legs = [][]byte{make([]byte, api.MaxBundleBytes)} },
	} {
		synctest.Test(t, func(t *testing.T) {
			_, gateway := connect(t, client.Config{}, script(api.Result{}, api.Result{Outcome: api.Invalid, Reason: api.Conflict}))
			reused := &client.Entry{Payload: []byte("pay")}
			if err := gateway.Write(t.Context(), reused); err != nil {
				t.Fatal(err)
			}
			change(reused)
			if err := gateway.Write(t.Context(), reused, &client.Entry{Payload: []byte("new")}); err == nil || reused.Committed() {
				t.Errorf("with %s that the log lacks, it reads %+v, and the error is %v", what, reused.Result, err)
			}
		})
	}
}

func TestLargeBatchesAreSplit(t *testing.T) {
	validator := newFake()
	_, gateway := connect(t, client.Config{}, validator)
	list := entries(api.MaxRequestWrites + 1)
	for range 20 {
		list = append(list, &client.Entry{Payload: make([]byte, api.MaxPayloadBytes)})
	}
	if err := gateway.Write(t.Context(), list...); err != nil || len(validator.attempts) != len(list) {
		t.Fatalf("%v after %d attempts", err, len(validator.attempts))
	}
	for _, a := range validator.attempts {
		if a.request > api.MaxRequestWrites {
			t.Fatalf("a request held %d writes", a.request)
		}
	}
	for i := 1; i < len(list); i++ {
		if bytes.Compare(list[i-1].ID[:], list[i].ID[:]) >= 0 || list[i].ID.Version() != 7 {
			t.Fatalf("ID %s follows %s", list[i].ID, list[i-1].ID)
		}
	}
}

func TestItLeavesAValidatorThatFailsButNotOneThatIsFull(t *testing.T) {
	for reason, wantUsed := range map[api.Reason]int{api.NoLeader: 2, api.OverCapacity: 1} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newFake(), newFake()
			first := true
			a.answer = func(int, api.Write) (result api.Result, _ error) {
				if first {
					first, result = false, api.Result{Outcome: api.Refused, Reason: reason, RetryAfterMS: 10}
				}
				return result, nil
			}
			b.answer = a.answer
			_, gateway := connect(t, client.Config{}, a, b)
			err := gateway.Write(t.Context(), entries(1)...)
			if used := min(len(a.attempts), 1) + min(len(b.attempts), 1); err != nil || used != wantUsed {
				t.Errorf("%s: it used %d validators, want %d; error %v", reason, used, wantUsed, err)
			}
		})
	}
}

func TestALargeOutboxIsNotSentAllAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := newFake()
		validator.delay = 10 * time.Millisecond
		_, gateway := connect(t, client.Config{}, validator)
		if err := gateway.Write(t.Context(), entries(3000)...); err != nil {
			t.Fatal(err)
		}
		perRoundTrip := map[time.Time]int{}
		for _, a := range validator.attempts {
			perRoundTrip[a.at]++
		}
		first := validator.attempts[0].at
		if n, later := perRoundTrip[first], perRoundTrip[first.Add(validator.delay)]; n != 256 || later <= n || later > 2*n {
			t.Errorf("it sent %d writes at first, and %d a round trip later", n, later)
		}
	})
}

func TestOnlyFullRequestsSpreadOverTheValidators(t *testing.T) {
	for size, wantUsed := range map[int]int{1: 1, 128: 2} {
		a, b := newFake(), newFake()
		_, gateway := connect(t, client.Config{}, a, b)
		err := errors.Join(gateway.Write(t.Context(), entries(size)...), gateway.Write(t.Context(), entries(size)...))
		if used := min(len(a.attempts), 1) + min(len(b.attempts), 1); err != nil || used != wantUsed {
			t.Errorf("requests of %d used %d validators, want %d; error %v", size, used, wantUsed, err)
		}
	}
}

func TestARisenEpochStopsWritesUntilItIsAccepted(t *testing.T) {
	validator := newFake()
	c, gateway := connect(t, client.Config{}, validator)
	list := entries(3)
	if err := gateway.Write(t.Context(), list[0]); err != nil {
		t.Fatal(err)
	}
	validator.epoch = 2
	for _, entry := range list[1:] {
		risen, _ := errors.AsType[*client.EpochError](gateway.Write(t.Context(), entry))
		if risen == nil || *risen != (client.EpochError{Known: 1, Now: 2}) {
			t.Fatalf("the error is %v", risen)
		}
	}
	wantResult(t, list[1], api.Committed, "") // it was in flight when the news came
	wantResult(t, list[2], api.Refused, client.Paused)
	c.AcceptEpoch(2)
	if err := gateway.Write(t.Context(), list...); err != nil || len(validator.attempts) != 4 { // the first may have been lost
		t.Fatalf("%v after %d attempts", err, len(validator.attempts))
	}

	validator.epoch = 1
	if gateway.TryWrite(t.Context(), entries(1)...) == nil {
		t.Error("it believed a validator that is still in the old epoch")
	}
}

func TestItSignsOnlyForThePinnedLogAndEpoch(t *testing.T) {
	validator := newFake()
	validator.epoch = 3
	_, gateway := connect(t, client.Config{LogID: api.LogID{2}}, validator)
	if err := gateway.Write(t.Context(), entries(1)...); !errors.Is(err, client.ErrWrongLog) {
		t.Errorf("the error is %v", err)
	}
	_, gateway = connect(t, client.Config{LogID: testLog, Epoch: 2}, validator)
	if _, ok := errors.AsType[*client.EpochError](gateway.Write(t.Context(), entries(1)...)); !ok {
		t.Error("it missed a recovery that was forced while it was down")
	}
	if len(validator.attempts) > 0 {
		t.Errorf("it sent %d writes", len(validator.attempts))
	}
}
