package httpapi

import (
	"net/http"
	"testing"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

const (
	goodReport = api.HeaderOutbox + ": waiting=120, oldest_ms=3400\r\n"
	badReport  = api.HeaderOutbox + ": waiting=-1\r\n"
)

func TestABadReportIsNamedAndCostsNoWrite(t *testing.T) {
	d := open(t, config.Limits{})
	d.exchanger(api.PathWrite, goodWrite, http.StatusOK, badReport)()
	d.exchanger(api.PathWrites, `{"writes":[]}`, http.StatusOK, goodReport)()

	var header fasthttp.RequestHeader
	header.Set(api.HeaderOutbox, "waiting=-1")
	writes := make([]api.Write, 1)
	if problem := attachReport(&header, writes); writes[0].Outbox.Given || problem == "" {
		t.Errorf("the write has %+v, and the problem is %q", writes[0].Outbox, problem)
	}
	if a := readAnswer(t, d.dial(rawWrite(goodWrite, badReport))); a.header.Get(api.HeaderOutboxError) == "" {
		t.Errorf("the answer has %v", a.header)
	}
}

func BenchmarkRefusal(b *testing.B) {
	for _, c := range [][2]string{{"plain", ""}, {"with a report", goodReport}} {
		b.Run(c[0], func(b *testing.B) {
			d := open(b, config.Limits{})
			d.fake.Answer.Store(&refused)
			exchange := d.exchanger(api.PathWrite, marshal(b, servicetest.Writes(1, payloadBytes)[0]), refused.HTTPStatus(), c[1])
			b.ReportAllocs()
			for b.Loop() {
				exchange()
			}
		})
	}
}
