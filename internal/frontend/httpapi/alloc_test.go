//go:build !race

package httpapi

import (
	"net/http"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

// The race detector makes sync.Pool drop things on purpose, hence the build tag.
func TestWritesAndRefusalsAllocateAndLogNothing(t *testing.T) {
	d := open(t, config.Limits{})
	for _, result := range []*api.Result{&committed, &refused} {
		d.fake.Answer.Store(result)
		// The one is fasthttp's: 24 bytes, to check that the body was read to its end.
		if n := testing.AllocsPerRun(1000, d.exchanger(api.PathWrite, goodWrite, result.HTTPStatus())); n > 1 {
			t.Errorf("a write that is %s makes %v allocations", result.Outcome, n)
		}
	}
	for _, report := range []string{goodReport, badReport} {
		if n := testing.AllocsPerRun(1000, d.exchanger(api.PathWrite, goodWrite, refused.HTTPStatus(), report)); n > 1 {
			t.Errorf("a refusal with %q makes %v allocations", report, n)
		}
	}
	d.fake.Answer.Store(&committed)
	for log, status := range map[api.LogID]int{d.fake.Info().LogID: http.StatusOK, {9}: http.StatusServiceUnavailable} {
		if n := testing.AllocsPerRun(1000, d.exchanger(api.PathWrite, goodWrite, status, api.HeaderLog+": "+log.String()+"\r\n")); n > 1 {
			t.Errorf("a write that names a log and gets status %d makes %v allocations", status, n)
		}
	}
	d.log.Lock()
	defer d.log.Unlock()
	if d.log.Len() != 0 {
		t.Errorf("the log has %s", d.log.String())
	}
}
