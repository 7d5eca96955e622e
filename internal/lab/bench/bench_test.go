//go:build extras

package bench_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/bench"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/load"
	"github.com/weirlog/weir/internal/lab/report"
	"github.com/weirlog/weir/internal/lab/scenario"
)

func options(t *testing.T, text string, remote *bench.Remote) bench.Options {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return bench.Options{Scenario: s, Scale: 1, Remote: remote, Progress: io.Discard, Cluster: cluster.Options{Dir: t.TempDir()}}
}

func run(t *testing.T, o bench.Options) *report.Report {
	t.Helper()
	r, err := bench.Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func wantClean(t *testing.T, r *report.Report) {
	t.Helper()
	if len(r.Violations) > 0 {
		t.Errorf("violations: %q", r.Violations)
	}
	if r.Acknowledged == 0 || r.RereadRecords == 0 || r.Drain == nil {
		t.Errorf("acknowledged %d, read %d again, drained in %v", r.Acknowledged, r.RereadRecords, r.Drain)
	}
}

// total undoes a figure's "a second".
func total(phase report.Phase, perSecond float64) int { return int(perSecond*phase.Seconds + 0.5) }

const everyKindOfGateway = `
name: mixed
interface: %s
readers: 2
replay_readers: 1
search_readers: 1
stalled_readers: 1
gateways:
  - {name: plain, count: 50, zipf: 0.9, timeout: 1m, read_back: 0.2, lookups_per_s: 100, conflicts: 0.1, resend: {fraction: 0.2, after: 50ms}}
  - {name: batched, count: 2, batch: 20, ids: random, timeout: 1m, arrivals: {every: 200ms}, payload_bytes: [0, 2000]}
  - {name: blind, count: 5, timeout: 1m, retry: {after: 5ms, times: 3, double: true}, via: [1]}
  - {name: forgers, count: 5, timeout: 1m, retry: none, bad_signatures: 1, share: 0.2}
phases:
  - {name: rush, for: 1s, rate: 1600}
  - {name: after, for: 10m, rate: 0, until_settled: true}
`

func TestAnHonestClusterPasses(t *testing.T) {
	for _, over := range []scenario.Interface{scenario.HTTP, scenario.GRPC} {
		t.Run(string(over), func(t *testing.T) {
			t.Parallel()
			log := newFakeLog()
			log.capacity = rate.NewLimiter(600, 20)
			r := run(t, options(t, fmt.Sprintf(everyKindOfGateway, over), log.start(t)))
			wantClean(t, r)
			rush := r.Phases["rush"]
			if rush.Refused == 0 || r.Settle == nil || r.ReadBacks == 0 {
				t.Errorf("refused %v a second, settled in %v, read back %d", rush.Refused, r.Settle, r.ReadBacks)
			}
			if r.Lookups == 0 || r.LookupP99 == nil {
				t.Errorf("%d lookups were answered, and %d not", r.Lookups, r.LookupsUnavailable)
			}
			if r.SearchPerSecond == 0 || log.searched.Load() == nil || *log.searched.Load() != "plain-50" {
				t.Errorf("searched %v records a second, or not for the last plain gateway", r.SearchPerSecond)
			}
			if forgers := rush.Groups["forgers"]; forgers.Invalid == 0 || forgers.Goodput > 0 {
				t.Errorf("forgers: %+v", forgers)
			}
			if r.Acknowledged != int64(len(log.Records())) {
				t.Errorf("%d writes acknowledged, and %d in the log", r.Acknowledged, len(log.Records()))
			}
		})
	}
}

// Both gateways are refused throughout. Only one was left behind by a rush.
func TestADrainingGatewayIsNotLightButAStarvedOneIs(t *testing.T) {
	log := newFakeLog()
	log.answer = func(w api.Write) api.Result {
		if w.Gateway == "served-1" {
			return log.honest(w)
		}
		return refusal
	}
	r := run(t, options(t, `
name: drain
gateways: [{name: served, share: 20, timeout: 1m}, {name: draining, timeout: 1m}, {name: starved, timeout: 1m}]
phases: [{name: rush, for: 500ms, rate: 1000, shares: {draining: 20, starved: 0}}, {name: after, for: 1s, rate: 660}]
`, log.start(t)))
	after := r.Phases["after"].Groups
	if light := after["draining"].LightFirstTry; light != nil {
		t.Errorf("the draining gateway counted as light, with first tries of %v", *light)
	}
	if light := after["starved"].LightFirstTry; light == nil || *light != 0 {
		t.Error("the starved gateway's failures went uncounted")
	}
}

const steady = `
name: steady
readers: 3
gateways: [{name: g, count: 20, timeout: 1m, retry: none, %s}]
phases: [{name: load, for: 1s, rate: 300}]
`

// victim is the position at which bugs are planted.
const victim = 7

// once runs a bug in place of the write that would get the victim's position.
func (l *fakeLog) once(bug func(w api.Write) api.Result) {
	l.answer = func(w api.Write) api.Result {
		if len(l.Records()) != victim-1 {
			return l.honest(w)
		}
		l.answer = l.honest
		return bug(w)
	}
}

func isVictim(r api.Record) bool { return r.Position == victim }

func TestPlantedBugsAreReported(t *testing.T) {
	cases := []struct {
		name, keys string
		want       check.Kind
		plant      func(l *fakeLog)
	}{
		{"lost write", "", check.LostWrite, func(l *fakeLog) {
			l.once(func(api.Write) api.Result { return api.Result{Outcome: api.Committed, Position: victim} })
		}},
		{"duplicate", "", check.Duplicate, func(l *fakeLog) {
			l.once(func(w api.Write) api.Result { defer l.Append(w); return l.Append(w) })
		}},
		{"committed refusal", "", check.CommittedRefusal, func(l *fakeLog) {
			l.once(func(w api.Write) api.Result { l.Append(w); return refusal })
		}},
		{"changed bytes", "", check.ChangedBytes, func(l *fakeLog) {
			l.once(func(w api.Write) api.Result { w.Payload[0]++; return l.Append(w) })
		}},
		{"gap", "", check.Gap, func(l *fakeLog) {
			l.serve = func(_ int, records []api.Record) []api.Record { return slices.DeleteFunc(records, isVictim) }
		}},
		{"reordering", "", check.WrongPosition, func(l *fakeLog) {
			l.once(func(w api.Write) api.Result {
				first := w
				first.Gateway, first.Payload, first.Signature = strings.Clone(w.Gateway), slices.Clone(w.Payload), slices.Clone(w.Signature)
				l.answer = func(second api.Write) api.Result {
					l.answer = l.honest
					l.Append(second)
					return l.Append(first)
				}
				return api.Result{Outcome: api.Committed, Position: victim}
			})
		}},
		{"one validator's copy differs", "", check.ReadersDisagree, func(l *fakeLog) {
			l.serve = func(validator int, records []api.Record) []api.Record {
				if i := slices.IndexFunc(records, isVictim); i >= 0 && validator == 2 {
					records[i].Payload = nil
				}
				return records
			}
		}},
		{"changed after every reader saw it", "", check.ReadersDisagree, func(l *fakeLog) {
			reads := map[int]int{}
			l.serve = func(validator int, records []api.Record) []api.Record {
				if i := slices.IndexFunc(records, isVictim); i >= 0 {
					if reads[validator]++; reads[validator] > 1 {
						records[i].Payload = nil
					}
				}
				return records
			}
		}},
		{"resend committed again", "resend: {fraction: 1}", check.BadResend, func(l *fakeLog) { l.answer = l.Append }},
		{"conflict committed", "conflicts: 1", check.BadConflict, func(l *fakeLog) { l.answer = l.Append }},
		{"own write not found", "read_back: 1", check.BadReadBack, func(l *fakeLog) { l.forgetful = true }},
		{"older write not found", "lookups_per_s: 100", check.BadReadBack, func(l *fakeLog) { l.forgetful = true }},
		{"backlog over the bound", "", check.OverBound, func(l *fakeLog) {
			var asked atomic.Int64
			l.backlog = func() int64 {
				if asked.Add(1) <= 3 {
					return fakeBound + 1
				}
				return 0
			}
		}},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			log := newFakeLog()
			c.plant(log)
			r := run(t, options(t, fmt.Sprintf(steady, c.keys), log.start(t)))
			if !broke(r, c.want) {
				t.Errorf("want %s, got %q", c.want, r.Violations)
			}
		})
	}
}

func TestLargeRequestsOverTLS(t *testing.T) {
	t.Parallel()
	log := newFakeLog()
	remote := log.start(t)
	upstream, err := url.Parse(remote.Config.Endpoints[0])
	if err != nil {
		t.Fatal(err)
	}
	secure := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(upstream))
	defer secure.Close()
	remote.Endpoints, remote.Config.TLS = []string{secure.URL}, &tls.Config{RootCAs: x509.NewCertPool()}
	remote.Config.TLS.RootCAs.AddCert(secure.Certificate())

	r := run(t, options(t, `
name: large
gateways:
  - {name: long, batch: 64, payload_bytes: 262144, timeout: 1m, arrivals: {every: 1s}}
  - {name: many, batch: 4096, payload_bytes: 1, timeout: 1m, arrivals: {every: 1s}, share: 100}
phases: [{name: load, for: 1s, rate: 4000}, {for: 10m, until_settled: true}]`, remote))
	wantClean(t, r)
	if phase := r.Phases["load"]; total(phase, phase.Offered) != len(log.Records()) {
		t.Errorf("the log has %d of %+v", len(log.Records()), phase)
	}
}

func TestAnImpossibleRateIsNotValid(t *testing.T) {
	log := newFakeLog()
	log.capacity = rate.NewLimiter(1000, 10)
	r := run(t, options(t, `
name: impossible
gateways: [{retry: none}]
phases: [{name: load, for: 500ms, rate: 8000000}]`, log.start(t)))
	if r.Valid || len(r.Violations) > 0 {
		t.Errorf("valid is %v, with violations %q", r.Valid, r.Violations)
	}
}

func TestAWriteInDoubtIsRetriedUnderItsID(t *testing.T) {
	t.Parallel()
	log := newFakeLog()
	log.once(func(w api.Write) api.Result {
		log.Append(w)
		return api.Result{Outcome: api.Unknown, Reason: api.LeaderLost}
	})
	r := run(t, options(t, `
name: doubt
gateways: [{name: g, timeout: 1m}]
phases: [{name: load, for: 500ms, rate: 100}, {for: 2s}]`, log.start(t)))
	wantClean(t, r)
	phase := r.Phases["load"]
	if offered := total(phase, phase.Offered); total(phase, phase.Unknown) != 1 || len(log.Records()) != offered || r.Acknowledged != int64(offered) {
		t.Errorf("offered %d, with %d in the log and %d acknowledged: %+v", offered, len(log.Records()), r.Acknowledged, phase)
	}
}

func TestADeadEndpointCostsNoWrite(t *testing.T) {
	t.Parallel()
	// A socket that is connected holds its port, and accepts nobody on it.
	remote := newFakeLog().start(t)
	held, err := net.Dial("tcp", remote.GRPC[0])
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	remote.Endpoints = []string{"http://" + held.LocalAddr().String(), remote.Config.Endpoints[0]}
	r := run(t, options(t, fmt.Sprintf(steady, ""), remote))
	wantClean(t, r)
	if phase := r.Phases["load"]; phase.Refused > 0 || phase.Unknown > 0 {
		t.Errorf("failures: %v", phase.Reasons)
	}
}

// runParts merges the reports of three parts.
func runParts(t *testing.T, text string, remote *bench.Remote) *report.Report {
	t.Helper()
	remote.StartAt = time.Now().Add(15 * time.Second) // the parts register their gateways before then
	parts := make([]*report.Run, 3)
	var machines sync.WaitGroup
	for i := range parts {
		share := *remote
		share.Part = load.Part{Index: i, Of: len(parts)}
		o, path := options(t, text, &share), filepath.Join(t.TempDir(), "part.json")
		machines.Go(func() {
			r, err := bench.Run(t.Context(), o)
			if err == nil {
				err = r.WriteFile(path)
			}
			if err == nil {
				parts[i], err = report.ReadPart(path)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	if machines.Wait(); t.Failed() {
		t.FailNow()
	}
	merged, err := report.Merge(parts)
	if err != nil {
		t.Fatal(err)
	}
	r := report.Build(merged)
	wantClean(t, r)
	return r
}

func TestPartsAddUpToTheWhole(t *testing.T) {
	t.Parallel()
	text := fmt.Sprintf(steady, "zipf: 1, outboxes: 4")
	whole := run(t, options(t, text, newFakeLog().start(t)))

	log := newFakeLog()
	remote := log.start(t)
	r := runParts(t, text, remote)
	if got, want := r.Phases["load"].Offered, whole.Phases["load"].Offered; got != want || r.Acknowledged != int64(len(log.Records())) {
		t.Errorf("parts offered %v a second, and the whole %v; %d of %d acknowledged", got, want, r.Acknowledged, len(log.Records()))
	}
}

func TestAnInterruptedRunCleansUp(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	log := newFakeLog()
	log.once(func(w api.Write) api.Result { cancel(); return log.Append(w) })
	o := options(t, "{name: long, gateways: [{}], phases: [{for: 1h, rate: 100}]}", log.start(t))
	if _, err := bench.Run(ctx, o); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	if left, err := os.ReadDir(o.Cluster.Dir); err != nil || len(left) > 0 {
		t.Errorf("left behind %v, %v", left, err)
	}
}
