//go:build extras

package outbox_test

import (
	"bufio"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/outbox/internal/fakelog"
)

var (
	transfers = flag.Int64("transfers", 1_000_000, "how many the benchmarks put")
	callers   = flag.Int("callers", 128, "how many put at once")
	together  = flag.Int64("together", 1, "how many each puts in one request")
	inOrder   = flag.Bool("ordered", true, "whether the benchmarks run the outbox with --ordered")
	bundles   = flag.Bool("bundles", false, "whether the benchmarks allow the gateway bundles")
	watch     = flag.Duration("watch", 10*time.Second, "how long to measure each drain")
)

func orderFlag() string { return fmt.Sprint("--ordered=", *inOrder) }

// connection is one caller's. It does without http.Client, which would take half as
// much CPU time as the outbox does, from the same cores.
type connection struct {
	net.Conn
	token   string
	request []byte
	answers *bufio.Reader
}

func (m *merchant) dial(b *testing.B) *connection {
	conn, err := net.Dial("tcp", m.listen)
	must(b, err)
	return &connection{Conn: conn, token: m.token, answers: bufio.NewReader(conn)}
}

func (c *connection) put(payload []byte) error {
	const head = "%s HTTP/1.1\r\nHost: outbox\r\nAuthorization: Bearer %s\r\nWeir-Created: %s\r\nContent-Length: %d\r\n\r\n%s"
	rand.Read(payload)
	line, created, body := "PUT /v1/outbox/"+rand.Text(), time.Now().Truncate(time.Millisecond).Format(time.RFC3339Nano), payload
	if *together > 1 {
		line, body = "POST /v1/outbox", []byte(`{"transfers":[`)
		for range *together {
			rand.Read(payload)
			body = fmt.Appendf(body, `{"reference":"%s","created":"%s","payload":"%s"},`, rand.Text(), created, base64.StdEncoding.EncodeToString(payload))
		}
		body = append(body[:len(body)-1], "]}"...)
	}
	c.request = fmt.Appendf(c.request[:0], head, line, c.token, created, len(body), body)
	if _, err := c.Write(c.request); err != nil {
		return err
	}
	response, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusAccepted {
		err = fmt.Errorf("a transfer got %s", response.Status)
	}
	return errors.Join(err, response.Body.Close()) // which reads it to its end
}

// fill puts transfers of 250 random bytes under random references, which is the
// hardest case for the store. It reports the rate of all, and of the last tenth.
func (m *merchant) fill(b *testing.B, n int64) {
	var (
		taken    atomic.Int64
		running  sync.WaitGroup
		lastFrom time.Time
		waits    = make([][]time.Duration, *callers)
	)
	m.status()
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // a heap this small would be collected dozens of times a second
	start := time.Now()
	for caller := range *callers {
		payload, conn := make([]byte, 250), m.dial(b)
		running.Go(func() {
			defer conn.Close()
			for i := taken.Add(*together); i <= n && !b.Failed(); i = taken.Add(*together) {
				began := time.Now()
				if i == n-n/10 {
					lastFrom = began
				}
				if err := conn.put(payload); err != nil {
					b.Error(err)
				}
				waits[caller] = append(waits[caller], time.Since(began))
			}
		})
	}
	running.Wait()
	b.ReportMetric(float64(n)/time.Since(start).Seconds(), "puts/s")
	b.ReportMetric(float64(n/10)/time.Since(lastFrom).Seconds(), "last-tenth-puts/s")
	all := slices.Concat(waits...)
	slices.Sort(all)
	b.ReportMetric(all[len(all)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(all[len(all)-1].Seconds()*1000, "worst-ms")
}

// peakMiB is the most memory that the running outbox has held. It needs Linux.
func (m *merchant) peakMiB() float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.running.Process.Pid))
	must(m.t, err)
	kib, err := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)[1]), 64)
	must(m.t, err)
	return kib / 1024
}

func (m *merchant) drainRate() float64 {
	time.Sleep(2 * time.Second) // past the start and the ramp
	start, before := time.Now(), m.status().Committed
	time.Sleep(*watch)
	return float64(m.status().Committed-before) / time.Since(start).Seconds()
}

// pacingValidator refuses the first request, and then commits everything after
// 50 ms and names a pace. Its positions are beyond any of the real log's.
func pacingValidator(b *testing.B, log api.LogID, pace float64) string {
	var requests, position atomic.Uint64
	position.Store(uint64(pace) << 32)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set(api.HeaderEpoch, "1")
		if r.URL.Path == api.PathOwnLookup {
			w.WriteHeader(http.StatusNotFound)
			_ = json.NewEncoder(w).Encode(api.Errorf(api.NotFound, "it keeps no record"))
			return
		}
		var batch api.Batch
		if json.NewDecoder(r.Body).Decode(&batch) != nil {
			_ = json.NewEncoder(w).Encode(api.Info{LogID: log, Epoch: 1, Level: 4, Signatures: api.Ed25519})
			return
		}
		results := slices.Repeat([]api.Result{{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 100, Pace: pace}}, len(batch.Writes))
		if requests.Add(1) > 1 {
			time.Sleep(50 * time.Millisecond)
			for i := range results {
				results[i] = api.Result{Outcome: api.Committed, Position: position.Add(1), Pace: pace}
			}
		}
		_ = json.NewEncoder(w).Encode(api.BatchResult{Results: results})
	}))
	b.Cleanup(server.Close)
	return server.URL
}

// BenchmarkBacklog fills an outbox during an outage, kills it, and drains it.
//
//	CGO_ENABLED=0 go test -tags extras ./outbox -run '^$' -bench Backlog -transfers 10000000
func BenchmarkBacklog(b *testing.B) {
	m := newMerchant(b, cluster.Options{})
	must(b, m.Kill(0, 1, 2))
	m.start()
	m.fill(b, *transfers)
	b.ReportMetric(m.peakMiB(), "filling-MiB")
	m.kill()

	start := time.Now()
	m.start()
	waitFor(b, "a restart", func() bool { return m.call(http.MethodPut, "/v1/outbox/next", "pay", nil) == http.StatusAccepted })
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	if held := m.status().Waiting; held != *transfers+1 {
		b.Fatalf("the outbox holds %d", held)
	}
	m.kill()
	var stored int64
	must(b, filepath.Walk(m.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			stored += info.Size()
		}
		return err
	}))
	b.ReportMetric(float64(stored)/float64(*transfers), "disk-B/transfer")

	peak := 0.0
	for _, pace := range []float64{100, 2000, 20_000} {
		m.start(orderFlag(), "--endpoint", pacingValidator(b, m.LogID(), pace))
		b.ReportMetric(m.drainRate(), fmt.Sprintf("paced-%.0f/s", pace))
		peak = max(peak, m.peakMiB())
		m.kill()
	}
	must(b, m.Restart(0, 1, 2))
	must(b, m.WaitReady(b.Context()))
	m.start(orderFlag())
	b.ReportMetric(m.drainRate(), "unpaced/s")
	b.ReportMetric(max(peak, m.peakMiB()), "draining-MiB")
}

// BenchmarkSteady puts transfers while the outbox sends them to a real cluster.
func BenchmarkSteady(b *testing.B) {
	m := newMerchant(b, cluster.Options{})
	if *bundles {
		_, err := m.Admin(b.Context(), api.Command{SetBundles: &api.SetBundles{Name: fakelog.Key.Gateway, Allowed: true}})
		must(b, err)
	}
	m.start(orderFlag())
	m.status()
	start := time.Now()
	m.fill(b, *transfers)
	waitFor(b, "an empty outbox", func() bool { return m.status().Waiting == 0 })
	b.ReportMetric(float64(*transfers)/time.Since(start).Seconds(), "commits/s")
	b.ReportMetric(m.peakMiB(), "MiB")
}
