//go:build extras

package cost

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

const (
	gateways, payloadBytes = 1000, 160
	patience               = time.Minute
)

// A workload has so many turns in a round, of so many requests, of so many writes. Batches go over gRPC, and single writes over HTTP.
type workload struct {
	scheme                 api.Scheme
	turns, requests, batch int
}

// spent is what the validators of a cluster used for some writes.
type spent struct{ writes, cpu, objects, bytes float64 }

// forEachWriteSince is the cost of one of the writes since an earlier count.
func (s spent) forEachWriteSince(before spent) spent {
	writes := s.writes - before.writes
	return spent{1, (s.cpu - before.cpu) / writes, (s.objects - before.objects) / writes, (s.bytes - before.bytes) / writes}
}

func (s spent) String() string {
	return fmt.Sprintf("%.2f µs and %.2f allocations of %.0f bytes", s.cpu*1e6, s.objects, s.bytes)
}

// site is a cluster with its gateways.
type site struct {
	*cluster.Cluster
	workload
	t         *testing.T
	signers   []api.Signer
	routes    []route
	random    *rand.ChaCha8
	committed int
}

type route func(context.Context, []api.Write) (results []api.Result, epoch uint64, err error)

func start(t *testing.T, program string, w workload) *site {
	// The modelled disk leaves the machine's own out of it.
	s := &site{t: t, workload: w, random: rand.NewChaCha8([32]byte{}), Cluster: clustertest.StartProgram(t, program, cluster.Options{
		Lab: true, Signatures: w.scheme, GRPC: true, MaxProcs: 1, Disk: cluster.Disk{Sync: time.Millisecond, MiBPerSecond: 2000},
	})}
	var added []api.NewGateway
	for i := range gateways {
		s.signers = append(s.signers, api.NewSigner(w.scheme, [api.KeyBytes]byte(s.noise(api.KeyBytes))))
		key := s.signers[i].PublicKey()
		added = append(added, api.NewGateway{Name: gatewayName(i), PublicKey: key[:]})
	}
	must(t, s.AddGateways(t.Context(), added))
	transports, err := grpctransport.DialPlain(s.GRPCAddrs(), "")
	must(t, err)
	for i, transport := range transports {
		t.Cleanup(func() { transport.Close() })
		if w.batch > 1 {
			s.routes = append(s.routes, transport.Write)
			continue
		}
		overHTTP := s.Endpoint(i)
		s.routes = append(s.routes, func(ctx context.Context, writes []api.Write) ([]api.Result, uint64, error) {
			return overHTTP.Write(ctx, api.Batch{Writes: writes})
		})
	}
	return s
}

func gatewayName(i int) string { return fmt.Sprint("shop-", i) }

func (s *site) noise(length int) []byte {
	bytes := make([]byte, length)
	_, _ = s.random.Read(bytes) // which never fails
	return bytes
}

func (s *site) newWrite() api.Write {
	from := int(s.random.Uint64() % gateways)
	w := api.Write{Gateway: gatewayName(from), ID: client.NewID(), Payload: s.noise(payloadBytes)}
	signature := s.signers[from].Sign(w.AppendSigned(nil, s.LogID()))
	w.Signature = signature[:]
	return w
}

// turn commits one wave of requests. Its size is fixed, so the machine's speed hardly changes how writes are batched.
func (s *site) turn() {
	writes := make([]api.Write, s.requests*s.batch)
	for i := range writes {
		writes[i] = s.newWrite()
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	var requests errgroup.Group
	for i := range s.requests {
		requests.Go(func() error { return commit(ctx, s.routes[i%len(s.routes)], writes[i*s.batch:][:s.batch]) })
	}
	must(s.t, requests.Wait())
	s.committed += len(writes)
}

func commit(ctx context.Context, send route, writes []api.Write) error {
	for {
		results, _, err := send(ctx, writes)
		if err != nil {
			return err
		}
		var again []api.Write
		for i, result := range results {
			if result.Outcome == api.Invalid {
				return fmt.Errorf("a write got %+v", result)
			} else if result.Outcome != api.Committed {
				again = append(again, writes[i])
			}
		}
		if writes = again; len(writes) == 0 {
			return nil
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *site) soFar() spent {
	total := spent{writes: float64(s.committed)}
	for _, url := range s.URLs() {
		request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, url+api.PathMetrics, nil)
		must(s.t, err)
		request.Header.Set("Authorization", "Bearer "+s.Token())
		answer, err := (&http.Client{Timeout: patience}).Do(request)
		must(s.t, err)
		page, err := io.ReadAll(answer.Body)
		answer.Body.Close()
		must(s.t, err)
		total.cpu += s.metric(page, "process_cpu_seconds_total")
		total.objects += s.metric(page, "go_memstats_mallocs_total")
		total.bytes += s.metric(page, "go_memstats_alloc_bytes_total")
	}
	return total
}

func (s *site) metric(page []byte, name string) float64 {
	found := regexp.MustCompile(`(?m)^` + name + ` (.+)$`).FindSubmatch(page)
	if found == nil {
		s.t.Fatalf("no %s among the metrics: %.200s", name, page)
	}
	value, err := strconv.ParseFloat(string(found[1]), 64)
	must(s.t, err)
	return value
}
