//go:build extras

package deploy

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// rateWindow is how long a state is watched to learn how fast its counters rise.
const rateWindow = 700 * time.Millisecond

// sample is one scrape of every validator, by series as Prometheus would name them.
type sample map[string]float64

// sum adds up the series that contain all of the parts.
func (s sample) sum(parts ...string) (total float64) {
next:
	for series, value := range s {
		for _, part := range parts {
			if !strings.Contains(series, part) {
				continue next
			}
		}
		total += value
	}
	return total
}

// recording turns moments of a real cluster into the hours that rules need. Each
// state is scraped and then held: its gauges stay, and its counters and ages keep their rates.
// promtool then runs the rules on the result, at one sample a minute.
type recording struct {
	t       *testing.T
	cluster *cluster.Cluster
	began   time.Time

	minutes int
	last    sample
	series  map[string][]string
	// added is how far holding has taken each counter past its real value.
	added  sample
	checks []any
}

func newRecording(t *testing.T, c *cluster.Cluster) *recording {
	r := &recording{t: t, cluster: c, began: time.Now(), series: map[string][]string{}, added: sample{}}
	t.Cleanup(r.evaluate)
	return r
}

func (r *recording) scrape() sample {
	s := sample{}
	for i := range r.cluster.Size() {
		target := fmt.Sprintf(`job="weir",instance=%q`, r.cluster.Name(i))
		s["up{"+target+"}"] = 0
		response, err := http.Get(r.cluster.URL(i) + api.PathMetrics)
		if err != nil {
			continue
		}
		s["up{"+target+"}"] = 1
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			series, text, _ := strings.Cut(lines.Text(), " ")
			value, err := strconv.ParseFloat(text, 64)
			if !strings.HasPrefix(series, "weir_") || err != nil {
				continue
			}
			name, labels, _ := strings.Cut(strings.TrimSuffix(series, "}"), "{")
			if strings.HasSuffix(name, "_timestamp_seconds") {
				value -= float64(r.began.Unix()) // promtool's clock starts at zero
			}
			s[name+"{"+target+","+labels+"}"] = value
		}
		response.Body.Close()
	}
	return s
}

// hold waits until the cluster is in a state, and then records it as lasting for d.
// reached gets a scrape, and how much each series has just risen.
func (r *recording) hold(d time.Duration, reached func(now, rise sample) bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		before, began := r.scrape(), time.Now()
		time.Sleep(rateWindow)
		now, rise := r.scrape(), sample{}
		for series, value := range before {
			rise[series] = max(now[series]-value, 0)
		}
		if reached(now, rise) {
			r.extend(int(d.Minutes()), now, rise, time.Since(began))
			return
		}
	}
	r.t.Fatal("the cluster never reached the state")
}

func (r *recording) extend(minutes int, now, rise sample, over time.Duration) {
	for series, value := range now {
		name, _, _ := strings.Cut(series, "{")
		if value < r.last[series] {
			r.added[series] = 0 // it has started again
		}
		step := 0.0
		if strings.HasSuffix(name, "_total") || strings.HasSuffix(name, "_bucket") || strings.HasSuffix(name, "_age_seconds") {
			step = rise[series] / over.Minutes()
		}
		// An age that runs on keeps time. On a busy machine, so short a window could be wrong by hours in three days.
		if strings.HasSuffix(name, "_age_seconds") && rise[series] > over.Seconds()/2 && rise[series] < 2*over.Seconds() {
			step = time.Minute.Seconds()
		}
		values := r.series[series]
		if len(values) > 0 && len(values) < r.minutes {
			values = append(values, "stale")
		}
		for len(values) < r.minutes {
			values = append(values, "_")
		}
		for range minutes {
			r.added[series] += step
			values = append(values, strconv.FormatFloat(value+r.added[series], 'f', -1, 64))
		}
		r.series[series] = values
	}
	r.minutes, r.last = r.minutes+minutes, now
}

// fires expects the alerts at the end of what has been recorded so far.
func (r *recording) fires(alerts ...string) {
	for _, name := range alerts {
		r.expect(`group(ALERTS{alertstate="firing",alertname="`+name+`"})`, map[string]any{"labels": "{}", "value": 1})
	}
}

// silent expects none of the alerts whose names match.
func (r *recording) silent(pattern string) {
	r.expect(`ALERTS{alertstate="firing",alertname=~"` + pattern + `"}`)
}

func (r *recording) expect(query string, samples ...any) {
	r.checks = append(r.checks, map[string]any{"expr": query, "eval_time": fmt.Sprint(r.minutes-1, "m"), "exp_samples": samples})
}

func (r *recording) evaluate() {
	if r.t.Failed() {
		return
	}
	rules := read(r.t, "alerts.yaml")
	var input []any
	for series, values := range r.series {
		if name, _, _ := strings.Cut(series, "{"); strings.Contains(rules, name) {
			if len(values) < r.minutes {
				values = append(values, "stale")
			}
			input = append(input, map[string]string{"series": series, "values": strings.Join(values, " ")})
		}
	}
	path, err := filepath.Abs("alerts.yaml")
	check(r.t, err)
	text, err := json.Marshal(map[string]any{ // JSON is YAML too
		"rule_files": []string{path}, "evaluation_interval": "1m",
		"tests": []any{map[string]any{"interval": "1m", "input_series": input, "promql_expr_test": r.checks}},
	})
	check(r.t, err)
	file := filepath.Join(r.t.TempDir(), "recorded.yaml")
	check(r.t, os.WriteFile(file, text, 0o600))
	if output, err := exec.Command("promtool", "test", "rules", file).CombinedOutput(); err != nil {
		r.t.Errorf("promtool: %v\n%s", err, output)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
