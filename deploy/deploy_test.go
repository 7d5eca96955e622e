//go:build extras

package deploy

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/outboxhttp"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

var (
	selector = regexp.MustCompile(`\b((?:weir|process|go)_\w+)(\{[^}]*\})?`)
	matcher  = regexp.MustCompile(`(\w+)="[^"]*"`)
	alert    = regexp.MustCompile(`alert: (\w+)`)
)

// A misspelt name raises no error in Prometheus: its alert just never fires.
func TestEveryMetricNamedExists(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Lab: true, Regions: cluster.RegionsInTurn("fra", "ams", "lon")})
	_, err := c.Endpoint(0).Command(t.Context(), api.Command{AddConsumer: &api.AddConsumer{Name: "fraud"}}, new(api.NewTicket))
	check(t, err)
	series := strings.Split(scrape(t, c.URL(0))+outboxMetrics(t), "\n")
	for _, file := range []string{"alerts.yaml", "dashboard.json", "../docs/monitoring.md"} {
		selectors := selector.FindAllStringSubmatch(strings.ReplaceAll(read(t, file), `\"`, `"`), -1)
		if len(selectors) == 0 {
			t.Errorf("%s names no metric", file)
		}
		for _, s := range selectors {
			if !slices.ContainsFunc(series, func(line string) bool { return selects(s[1], s[2], line) }) {
				t.Errorf("%s: neither a validator nor an outbox exports anything like %s", file, s[0])
			}
		}
	}
}

func outboxMetrics(t *testing.T) string {
	noLog := httptest.NewServer(http.NotFoundHandler())
	defer noLog.Close()
	dir := t.TempDir()
	check(t, outbox.Create(dir))
	box, err := outbox.Open(outbox.Config{Dir: dir, Key: client.Key{Gateway: "shop"}, Cluster: client.Config{LogID: client.NewID(), Endpoints: []string{noLog.URL}}})
	check(t, err)
	defer box.Close()
	request, answer := httptest.NewRequest(http.MethodGet, "/metrics", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer token")
	outboxhttp.Handler(box, "token").ServeHTTP(answer, request)
	return answer.Body.String()
}

func selects(name, matchers, line string) bool {
	if !strings.HasPrefix(line, name+" ") && !strings.HasPrefix(line, name+"{") && !strings.HasPrefix(line, "# TYPE "+name+" ") {
		return false
	}
	for _, m := range matcher.FindAllStringSubmatch(matchers, -1) {
		// Prometheus adds the job.
		if m[1] != "job" && !strings.Contains(line, m[0]) {
			return false
		}
	}
	return true
}

func TestEveryAlertIsTestedAndExplained(t *testing.T) {
	alerts := alert.FindAllStringSubmatch(read(t, "alerts.yaml"), -1)
	if len(alerts) == 0 {
		t.Fatal("found no alerts")
	}
	for _, file := range []string{"alerts_test.yaml", "states_test.go", "../docs/monitoring.md"} {
		text := read(t, file)
		for _, a := range alerts {
			if !regexp.MustCompile(a[1] + `\b`).MatchString(text) {
				t.Errorf("%s leaves out %s", file, a[1])
			}
		}
	}
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func scrape(t *testing.T, url string) string {
	t.Helper()
	response, err := http.Get(url + api.PathMetrics)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("scrape: %s, %v", response.Status, err)
	}
	return string(text)
}
