//go:build extras && linux

package floods

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

const (
	// callers is just under the default limit on connections and on calls.
	callers = 16_000
	// fewCallers send the floods so named. Their large bodies all fit the budget, and so are decoded.
	fewCallers = 48
	lasting    = 8 * time.Second
	// dawdle is how long every other caller leaves its answer unread.
	dawdle = 2 * time.Second
	// allowedMiB is the figure in docs/configuration.md.
	allowedMiB = 2560
)

// A flood readies one kind of request. Its call makes that once for a caller, and says how it ended.
type flood struct {
	name    string
	prepare func(ctx context.Context, s *site) (call func(caller int) string)
}

func BenchmarkFloods(b *testing.B) {
	s := newSite(b)
	for _, f := range append(s.httpFloods(), s.grpcFloods()...) {
		b.Run(f.name, func(b *testing.B) {
			s.restart(b)
			peak, endings := s.run(b.Context(), f)
			b.ReportMetric(float64(peak), "MiB")
			b.ReportMetric(0, "ns/op")
			b.Log(endings)
			if peak > allowedMiB || s.Err() != nil {
				b.Errorf("the validator took %d MiB, and may take %d; it failed with: %v", peak, allowedMiB, s.Err())
			}
		})
	}
}

func (s *site) run(ctx context.Context, f flood) (peakMiB int, endings map[string]int) {
	ctx, stop := context.WithTimeout(ctx, lasting)
	defer stop()
	call, endings := f.prepare(ctx, s), map[string]int{}
	var mu sync.Mutex
	var all sync.WaitGroup
	crowd := callers
	if strings.HasSuffix(f.name, ",few") {
		crowd = fewCallers
	}
	for caller := range crowd {
		all.Go(func() {
			for ctx.Err() == nil {
				ending := call(caller)
				mu.Lock()
				endings[ending]++
				mu.Unlock()
				pause.For(ctx, time.Second)
			}
		})
	}
	for peakMiB <= allowedMiB && pause.For(ctx, 20*time.Millisecond) {
		peakMiB = max(peakMiB, peakMiBOf(s.PID(0)))
	}
	_ = s.Kill(0) // before it takes the machine's memory; restart reports a failure
	stop()
	all.Wait()
	return peakMiB, endings
}

// peakMiBOf is the most memory that a running process has had.
func peakMiBOf(pid int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // a crash shows in Err
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	figure, _, _ := strings.Cut(rest, "kB")
	kib, _ := strconv.Atoi(strings.TrimSpace(figure))
	return kib >> 10
}

func dawdleIfOdd(ctx context.Context, caller int) {
	if caller%2 == 1 {
		pause.For(ctx, dawdle)
	}
}
