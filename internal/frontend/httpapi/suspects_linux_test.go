package httpapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

var forged = api.Result{Outcome: api.Invalid, Reason: api.BadSignature}

func TestAForgersConnectionIsReadSlowlyUntilAWriteOfItCommits(t *testing.T) {
	const work, forgeries = 5 * time.Millisecond, 10
	d := open(t, config.Limits{})
	d.fake.OnSubmit = func() { time.Sleep(work) }
	d.fake.Answer.Store(&forged)
	c := d.callInRounds()
	// counted reports whether the cores were told of the write's wait.
	write := func() (status int, counted bool) {
		d.cores.behind.Store(-1)
		c.send(rawWrite(goodWrite))
		return c.next().status, d.cores.behind.Load() >= 0
	}
	began := time.Now()
	for range forgeries {
		if status, counted := write(); status != forged.HTTPStatus() || counted {
			t.Fatalf("a forgery got %d, and counted is %t", status, counted)
		}
	}
	if took := time.Since(began); took < (forgeries-1)*(1+suspectRest)*work {
		t.Errorf("the forgeries took only %v", took)
	}
	d.fake.Answer.Store(&committed)
	for _, cleared := range []bool{false, true} {
		if status, counted := write(); status != http.StatusOK || counted != cleared {
			t.Errorf("a genuine write got %d, and counted is %t", status, counted)
		}
	}
}

func TestNewConnectionsAreSuspectOnlyWhileMostBringForgeries(t *testing.T) {
	d := open(t, config.Limits{})
	for _, step := range []struct {
		results []*api.Result
		suspect bool
	}{
		{[]*api.Result{&forged, &committed}, false}, {[]*api.Result{&forged}, true},
		{[]*api.Result{&refused}, true}, {[]*api.Result{&committed}, false},
	} {
		for i := range newcomerMemory {
			d.fake.Answer.Store(step.results[i%len(step.results)])
			d.cores.behind.Store(-1)
			d.callInRounds().Close()
		}
		if suspect := d.cores.behind.Load() < 0; suspect != step.suspect {
			t.Errorf("after results such as %+v, suspect is %t", *step.results[0], suspect)
		}
	}
}
