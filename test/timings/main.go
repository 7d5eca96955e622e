// Command timings starts a cluster, times every operation through every way of
// reaching it, and prints a Markdown table. Run it from inside the module:
//
//	go run ./test/timings
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/lab/cluster"
)

// settings says how much work a run does.
type settings struct {
	validators int
	// scale multiplies the large inputs.
	scale float64
	// A cell is the median of at least leastRuns, and of as many as fit in perCell.
	leastRuns int
	perCell   time.Duration
	// only, unless nil, picks the rows.
	only *regexp.Regexp
	// nodeScript, unless empty, adds the Node client.
	nodeScript string
}

func main() {
	s := settings{perCell: 200 * time.Millisecond}
	flag.IntVar(&s.validators, "validators", 3, "how many validators to start")
	flag.Float64Var(&s.scale, "scale", 1, "factor for the large inputs")
	flag.IntVar(&s.leastRuns, "runs", 3, "the fewest runs of each cell")
	flag.StringVar(&s.nodeScript, "node", "", "time the Node client too, with this `file`: clients/typescript/dist/test/timed.js, once built")
	flag.Func("only", "time only the rows that match this `regexp`", func(text string) (err error) {
		s.only, err = regexp.Compile(text)
		return err
	})
	flag.Parse()
	if err := buildAndRun(s); err != nil {
		fmt.Fprintln(os.Stderr, "timings:", err)
		os.Exit(1)
	}
}

func buildAndRun(s settings) error {
	if s.scale <= 0 || s.leastRuns < 1 {
		return errors.New("-scale and -runs must be above zero")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	dir, err := os.MkdirTemp("", "weir-timings-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	binary := filepath.Join(dir, "weir")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "github.com/weirlog/weir/cmd/weir").CombinedOutput(); err != nil {
		return fmt.Errorf("build weir: %w\n%s", err, output)
	}
	options, err := clusterOptions(dir)
	if err != nil {
		return err
	}
	options.Binary, options.Dir, options.Validators = binary, filepath.Join(dir, "cluster"), s.validators
	options.MaxProcs = max(runtime.GOMAXPROCS(0)/(s.validators+1), 2)
	c, err := cluster.Start(ctx, options)
	if err != nil {
		return err
	}
	return errors.Join(run(ctx, s, c, binary, dir, os.Stdout), c.Close())
}

// job is one run of an operation, which fails unless it did all that was asked.
type job func(context.Context) error

// A cell prepares a job, off the clock.
type cell func() (job, error)

// row has a cell for each way, or nil where that way lacks the operation.
type row struct {
	operation string
	cells     [ways]cell
}

// after does something once, before the first of the rows' cells that is timed.
func after(setUp func() error, rows []row) []row {
	setUp = sync.OnceValue(setUp)
	for i := range rows {
		for way, prepare := range rows[i].cells {
			if prepare == nil {
				continue
			}
			rows[i].cells[way] = func() (job, error) {
				if err := setUp(); err != nil {
					return nil, err
				}
				return prepare()
			}
		}
	}
	return rows
}

func run(ctx context.Context, s settings, c *cluster.Cluster, binary, dir string, out io.Writer) error {
	site, err := newSite(ctx, c, binary, dir)
	if err != nil {
		return err
	}
	defer site.close()
	if err = site.startServers(ctx); err == nil && s.nodeScript != "" {
		err = site.startNode(ctx, s.nodeScript)
	}
	if err != nil {
		return err
	}
	rows, err := site.rows(ctx, s.scale)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%d validators on one %s/%s host of %d cores, with Ed25519, real syncs and no TLS. Medians of at least %d runs.\n"+
		"HTTP and gRPC are single calls to one validator, with writes signed beforehand and JSON read by encoding/json. The command line includes starting it. The edge is reached over HTTP, and the outbox is timed until the log has the last record. "+
		"Kafka is plain fetches of one partition, whose batches are counted but not unpacked. The archive is an encrypted folder, which the validators cache after the first run.\n\n",
		s.validators, runtime.GOOS, runtime.GOARCH, runtime.NumCPU(), s.leastRuns)
	fmt.Fprintf(out, "| Operation | %s |\n| --- |%s\n", strings.Join(wayNames[:], " | "), strings.Repeat(" ---: |", ways))
	for _, r := range rows {
		if s.only != nil && !s.only.MatchString(r.operation) {
			continue
		}
		line := "| " + r.operation + " |"
		for way, prepare := range r.cells {
			if prepare == nil {
				line += " |"
				continue
			}
			took, err := s.median(ctx, prepare)
			if err != nil {
				return fmt.Errorf("%s, by %s: %w", r.operation, wayNames[way], err)
			}
			line += " " + format(took) + " |"
		}
		fmt.Fprintln(out, line)
	}
	return nil
}

func (s settings) median(ctx context.Context, prepare cell) (time.Duration, error) {
	const mostRuns = 201
	var times []time.Duration
	for began := time.Now(); len(times) < s.leastRuns || len(times) < mostRuns && time.Since(began) < s.perCell; {
		work, err := prepare()
		if err != nil {
			return 0, err
		}
		start := time.Now()
		if err := work(ctx); err != nil {
			return 0, err
		}
		times = append(times, time.Since(start))
	}
	slices.Sort(times)
	return times[len(times)/2], nil
}

func format(d time.Duration) string {
	switch ms := d.Seconds() * 1000; {
	case ms < 10:
		return fmt.Sprintf("%.2f ms", ms)
	case ms < 1000:
		return fmt.Sprintf("%.0f ms", ms)
	}
	return fmt.Sprintf("%.2f s", d.Seconds())
}
