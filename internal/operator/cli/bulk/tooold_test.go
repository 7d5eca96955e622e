package bulk

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// forgetfulLog is a client.Transport that forgets every UUIDv7 after so many commits, and
// then cannot be reached after so many more.
type forgetfulLog struct {
	client.Transport
	forgetAt, downAt int

	mu       sync.Mutex
	payloads map[api.ID]string
	log      []string
	reached  map[api.ID]uint32 // by ordered sequence
}

func (l *forgetfulLog) Info(context.Context) (api.Info, error) {
	return api.Info{LogID: api.LogID{1}, Epoch: 1, Signatures: api.Ed25519}, nil
}

func (l *forgetfulLog) forgot(id api.ID) bool { return len(l.log) >= l.forgetAt && id.Version() == 7 }

func (l *forgetfulLog) Write(_ context.Context, writes []api.Write) (results []api.Result, epoch uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range writes {
		results = append(results, l.take(w))
	}
	return results, 1, nil
}

func (l *forgetfulLog) WriteOrdered(_ context.Context, order api.Order, writes []api.Write) (results []api.Result, epoch uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, w := range writes {
		result := api.Result{Outcome: api.Refused, Reason: api.OutOfOrder, RetryAfterMS: 1}
		if l.reached[order.Sequence] == order.Offset+uint32(i) {
			if result = l.take(w); result.Outcome == api.Committed {
				l.reached[order.Sequence]++
			}
		}
		results = append(results, result)
	}
	return results, 1, nil
}

func (l *forgetfulLog) take(w api.Write) api.Result {
	_, known := l.payloads[w.ID]
	switch {
	case l.forgot(w.ID):
		return api.Result{Outcome: api.Invalid, Reason: api.TooOld, Position: uint64(l.forgetAt)}
	case !known && len(l.log) == l.downAt:
		return api.Result{Outcome: api.Refused, Reason: api.NoLeader}
	case !known:
		l.payloads[w.ID], l.log = string(w.Payload), append(l.log, string(w.Payload))
	}
	return api.Result{Outcome: api.Committed, Position: uint64(len(l.log)), Duplicate: known}
}

func (l *forgetfulLog) LookupOwn(_ context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.payloads[request.ID]; l.forgot(request.ID) {
		return api.Record{}, 1, api.Errorf(api.TooOld, "forgotten")
	} else if !known {
		return api.Record{}, 1, api.Errorf(api.NotFound, "no such write")
	}
	return api.Record{Position: 1}, 1, nil
}

func TestARunThatOutlastsTheLogsMemoryDoublesNothing(t *testing.T) {
	lines := strings.Fields("a b c d e f g h")
	for _, ordered := range []bool{false, true} {
		log := &forgetfulLog{forgetAt: 3, payloads: map[api.ID]string{}, reached: map[api.ID]uint32{}}
		state := t.TempDir()
		run := func(downAt int) error {
			c, _ := client.New(client.Config{Transports: []client.Transport{log}})
			gateway, _ := c.Gateway(client.Key{Gateway: "shop"})
			log.downAt = downAt
			job := Job{
				Gateway: gateway, GatewayName: "shop", Input: strings.NewReader(strings.Join(lines, "\n") + "\n"), Format: Lines,
				StateDir: state, Ordered: ordered, Notes: io.Discard,
			}
			return errors.Join(job.Run(t.Context(), io.Discard, false), job.Close())
		}
		if err := run(6); !client.HasReason(err, api.NoLeader) || !slices.Equal(log.log, lines[:6]) {
			t.Fatalf("the first run wrote %q, and ended in %v", log.log, err)
		}
		// Nobody can tell any more which of the lines with no renewed ID in the log had committed.
		for range 2 {
			err := run(-1)
			if said := ordered && client.HasReason(err, api.TooOld) || errors.Is(err, errTooOld) && strings.Contains(err.Error(), "5 lines"); !said || len(log.log) != 6 {
				t.Fatalf("a rerun left %q, and ended in %v", log.log, err)
			}
		}

		state, log.log = t.TempDir(), log.log[:3]
		clear(log.payloads)
		if err := run(-1); err != nil || !slices.Equal(log.log[3:], lines) {
			t.Fatalf("a new run wrote %q, and ended in %v", log.log[3:], err)
		}
	}
}

// refusedByAProxy stands for earlier attempts, whose refusals came through a proxy that may hide a resend.
type refusedByAProxy struct{ *client.Gateway }

func (g refusedByAProxy) TryWrite(ctx context.Context, entries ...*client.Entry) error {
	for _, e := range entries {
		e.Relayed = true
	}
	return g.Gateway.TryWrite(ctx, entries...)
}

func TestALineThatAProxyMayHaveSentTwiceGetsNoNewID(t *testing.T) {
	log := &forgetfulLog{forgetAt: 1, log: []string{"a"}, downAt: -1, payloads: map[api.ID]string{}}
	c, _ := client.New(client.Config{Transports: []client.Transport{log}})
	gateway, _ := c.Gateway(client.Key{Gateway: "shop"})
	job := Job{Gateway: refusedByAProxy{gateway}, GatewayName: "shop", Input: strings.NewReader("a\n"), Format: Lines, StateDir: t.TempDir(), Notes: io.Discard}
	if err := errors.Join(job.Run(t.Context(), io.Discard, false), job.Close()); !errors.Is(err, errTooOld) || len(log.log) > 1 || !job.MayRepeat() {
		t.Fatalf("it wrote %q, ended in %v, and kept its note: %v", log.log, err, job.MayRepeat())
	}
}

// filteringLog knows that no UUIDv7 of a payload has committed, and may be out of service for all else.
type filteringLog struct {
	*forgetfulLog
	never string
	down  bool
}

func (l filteringLog) Write(_ context.Context, writes []api.Write) (results []api.Result, epoch uint64, err error) {
	for _, w := range writes {
		result := api.Result{Outcome: api.Refused, Reason: api.NoLeader}
		if w.ID.Version() == 7 && string(w.Payload) == l.never {
			result = api.Result{Outcome: api.Invalid, Reason: api.TooOld}
		} else if w.ID.Version() == 7 || !l.down {
			result = l.take(w)
		}
		results = append(results, result)
	}
	return results, 1, nil
}

func (l filteringLog) WriteOrdered(ctx context.Context, _ api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	return l.Write(ctx, writes)
}

// runOn writes lines through a transport, and returns what it printed.
func runOn(t *testing.T, log client.Transport, job *Job, lines string) (string, error) {
	c, _ := client.New(client.Config{Transports: []client.Transport{log}})
	job.Gateway, _ = c.Gateway(client.Key{Gateway: "shop"})
	job.GatewayName, job.Input, job.Format, job.Notes = "shop", strings.NewReader(lines), Lines, io.Discard
	var printed strings.Builder
	err := errors.Join(job.Run(t.Context(), &printed, true), job.Close())
	return printed.String(), err
}

func TestARerunCallsNoLineRefusedThatHasCommittedUnderItsRenewedID(t *testing.T) {
	for _, ordered := range []bool{false, true} {
		log := &forgetfulLog{forgetAt: 1, downAt: 2, payloads: map[api.ID]string{}, reached: map[api.ID]uint32{}}
		state := t.TempDir()
		if _, err := runOn(t, log, &Job{StateDir: state, Ordered: ordered}, "a\nb\nc\n"); !slices.Equal(log.log, []string{"a", "b"}) {
			t.Fatalf("the first run wrote %q, and ended in %v", log.log, err)
		}
		printed, err := runOn(t, filteringLog{log, "b", true}, &Job{StateDir: state, Ordered: ordered}, "a\nb\nc\n")
		if lines := strings.Split(printed, "\n"); len(lines) < 2 || !strings.Contains(lines[1], `"outcome":"unknown"`) {
			t.Errorf("the rerun printed %s and ended in %v", printed, err)
		}
	}
}

// deafLog answers no lookup.
type deafLog struct{ filteringLog }

func (deafLog) LookupOwn(context.Context, api.OwnLookup) (api.Record, uint64, error) {
	return api.Record{}, 0, client.ErrUnreachable
}

func TestARerunWhoseLookupsFailRulesOutNoRenewedLine(t *testing.T) {
	log, state := &forgetfulLog{forgetAt: 1, downAt: 2, payloads: map[api.ID]string{}}, t.TempDir()
	if _, err := runOn(t, log, &Job{StateDir: state}, "a\nb\nc\n"); !slices.Equal(log.log, []string{"a", "b"}) {
		t.Fatalf("the first run wrote %q, and ended in %v", log.log, err)
	}
	printed, err := runOn(t, deafLog{filteringLog{log, "b", true}}, &Job{StateDir: state}, "a\nb\nc\n")
	if lines := strings.Split(printed, "\n"); len(lines) < 2 || !strings.Contains(lines[1], `"outcome":"unknown"`) {
		t.Errorf("the rerun printed %s and ended in %v", printed, err)
	}
}

// lateLog answers no lookup before a time.
type lateLog struct {
	*forgetfulLog
	back time.Time
}

func (l lateLog) LookupOwn(ctx context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	if time.Now().Before(l.back) {
		return api.Record{}, 0, client.ErrUnreachable
	}
	return l.forgetfulLog.LookupOwn(ctx, request)
}

func TestALateRerunWaitsOutLookupsThatFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, state := &forgetfulLog{forgetAt: 100, downAt: 1, payloads: map[api.ID]string{}}, t.TempDir()
		if _, err := runOn(t, log, &Job{StateDir: state}, "a\nb\n"); len(log.log) != 1 {
			t.Fatalf("the first run wrote %q, and ended in %v", log.log, err)
		}
		log.forgetAt = 1
		_, err := runOn(t, lateLog{log, time.Now().Add(15 * time.Second)}, &Job{StateDir: state, Patience: time.Minute}, "a\nb\n")
		if !errors.Is(err, errTooOld) {
			t.Errorf("the rerun ended in %v", err)
		}
	})
}

// farLog takes a while over each lookup.
type farLog struct {
	*forgetfulLog
	delay time.Duration
}

func (l farLog) LookupOwn(ctx context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	if pause.For(ctx, l.delay); ctx.Err() != nil {
		return api.Record{}, 0, ctx.Err()
	}
	return l.forgetfulLog.LookupOwn(ctx, request)
}

func TestALateRerunGivesUpOnlyIfItsLookupsGetNoAnswer(t *testing.T) {
	for delay, gaveUp := range map[time.Duration]bool{time.Second: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			log := &forgetfulLog{forgetAt: 100, downAt: 10, payloads: map[api.ID]string{}}
			state, lines := t.TempDir(), strings.Repeat("a\n", 11)
			if _, err := runOn(t, log, &Job{StateDir: state}, lines); len(log.log) != 10 {
				t.Fatalf("the first run wrote %q, and ended in %v", log.log, err)
			}
			log.forgetAt = 10
			_, err := runOn(t, farLog{log, delay}, &Job{StateDir: state, Patience: 3 * time.Second}, lines)
			if err == nil || errors.Is(err, context.Canceled) || errors.Is(err, errTooOld) == gaveUp {
				t.Errorf("with lookups of %v, the rerun ended in %v", delay, err)
			}
		})
	}
}
