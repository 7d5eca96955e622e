package bulk

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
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
