//go:build extras

package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// postJSON sends a body as a script would write it.
func (s *site) postJSON(i int, path, body string) {
	s.t.Helper()
	validator := endpoint.Endpoint{URL: s.URL(i), Token: s.Token(), Transport: &http.Transport{DisableKeepAlives: true}}
	_, err := validator.Call(s.context(), path, json.RawMessage(body), new(api.CommandResult))
	if ticket := api.TicketIn(err); ticket != "" {
		_, err = validator.Call(s.context(), path+"?ticket="+ticket, json.RawMessage(body), new(api.CommandResult))
	}
	s.must(err)
}

func TestALeaderWithAWrongClockTrimsNothing(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.weir("retention", "--max-age", "168h")
	s.write(1000)
	leader := s.leader()
	s.postJSON(leader, api.PathLab, `{"clock_offset_seconds": 691200}`)
	stop := s.load()
	s.awaitWrites(3000)
	stop()
	s.weir("retention", "--max-age", "167h") // it would ask, if any record seemed that old
	if first := s.status(leader).FirstPosition; first != 1 {
		t.Fatalf("new records were trimmed, through position %d", first-1)
	}
}

func TestAFieldLeftOutKeepsItsSafeguard(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.write(100)
	s.weir("retention", "--only-backed-up", "--max-bytes", "1TB")
	s.postJSON(0, api.PathAdmin, `{"set_retention": {"max_seconds": 172800}}`)
	s.refused("retention may not pass it", "trim", "--through", "100", "--yes")
	s.postJSON(0, api.PathAdmin, `{"set_retention": {"only_backed_up": false}}`)
	if kept := s.status(0).Retention; kept.MaxBytes != 1e12 || kept.MaxSeconds != 172800 {
		t.Fatalf("the limits that were left out are now %+v", kept)
	}
	s.weir("trim", "--through", "100", "--yes")

	s.weir("validator", "add", "reports", "127.0.0.1:1", "--replica")
	s.weir("validator", "add", "reports", "127.0.0.1:2")
	if moved := s.status(0).Validators[0]; moved.Address != "127.0.0.1:2" || !moved.Replica {
		t.Fatalf("a replica that was given a new address is now %+v", moved)
	}
}

func TestOnceThereIsABackupRetentionWaitsForIt(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
	s.write(600)
	backed := s.backUp(dir)
	s.write(1000)

	s.refused("Give --yes", "retention", "--max-bytes", "500")
	if status := s.status(0); status.Retention.MaxBytes != 0 || status.FirstPosition != 1 {
		t.Fatalf("with no answer, the retention is %+v and the log starts at %d", status.Retention, status.FirstPosition)
	}
	question, _ := s.run("retention", "--max-bytes", "500")
	s.weir("retention", "--max-bytes", "500", "--yes")
	first := s.await(0, "a trim", func(status api.Status) bool { return status.FirstPosition > 1 }).FirstPosition
	if first > backed.Last+1 || !strings.Contains(question, fmt.Sprintf("up to %d records", first-1)) {
		t.Fatalf("the backup ends at %d and the log starts at %d, after the question %q", backed.Last, first, question)
	}
	s.refused("retention may not pass it", "trim", "--through", fmt.Sprint(s.last()), "--yes")
	s.refused("up to 7 records", "trim", "--through", fmt.Sprint(first+6))
	s.refused("Give --yes", "retention", "--only-backed-up=false")
	s.backUp(dir)

	s.weir("retention", "--only-backed-up=false", "--yes")
	last := s.backUp(dir).Last
	s.write(1000)
	s.await(0, "a trim past the backup", func(status api.Status) bool { return status.FirstPosition > last+1 })
}
