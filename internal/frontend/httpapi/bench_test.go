package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/frontend/submit"
)

// payloadBytes makes a record of about 250 bytes.
const payloadBytes = 160

var (
	committed = api.Result{Outcome: api.Committed, Position: 123_456_789}
	refused   = api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 850, Pace: 1.2345678}
)

// exchanger returns a function that sends one request and reads its answer, over
// a real socket and without allocating.
func (d *testServer) exchanger(path, body string, wantStatus int, headers ...string) func() {
	c := d.dial("")
	request := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: weir\r\n%sContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		path, strings.Join(headers, ""), len(body), body)
	reader := bufio.NewReader(c)
	var response fasthttp.Response
	return func() {
		if _, err := c.Write(request); err != nil {
			d.t.Fatal(err)
		}
		if err := response.Read(reader); err != nil || response.StatusCode() != wantStatus {
			d.t.Fatalf("status %d: %v", response.StatusCode(), err)
		}
	}
}

func BenchmarkWrite(b *testing.B) {
	for _, result := range []*api.Result{&committed, &refused} {
		b.Run(string(result.Outcome), func(b *testing.B) {
			d := open(b, config.Limits{})
			d.fake.Answer.Store(result)
			exchange := d.exchanger(api.PathWrite, marshal(b, servicetest.Writes(1, payloadBytes)[0]), result.HTTPStatus())
			b.ReportAllocs()
			for b.Loop() {
				exchange()
			}
		})
	}
}

func BenchmarkBatchOf1000(b *testing.B) {
	d := open(b, config.Limits{})
	d.fake.Answer.Store(&committed)
	exchange := d.exchanger(api.PathWrites, marshal(b, api.Batch{Writes: servicetest.Writes(1000, payloadBytes)}), http.StatusOK)
	b.ReportAllocs()
	for b.Loop() {
		exchange()
	}
	reportRate(b, 1000, "writes/s")
}

func BenchmarkParse1000(b *testing.B) {
	text := []byte(marshal(b, api.Batch{Writes: servicetest.Writes(1000, payloadBytes)}))
	decoded := make([]byte, 0, decodedBytes(len(text)))
	var p parser
	b.ReportAllocs()
	for b.Loop() {
		batch := submit.New(mostWrites(text))
		check(b, p.run((*parser).batch, text, decoded, batch))
		batch.Release()
	}
	reportRate(b, 1000, "writes/s")
}

func BenchmarkReadPage(b *testing.B) {
	d := open(b, config.Limits{})
	d.fake.Commit(servicetest.Writes(api.MaxPageRecords, payloadBytes))
	b.ReportAllocs()
	for b.Loop() {
		response := d.begin(http.MethodGet, api.PathRecords+"?limit=9000", readToken, nil)
		_, err := io.Copy(io.Discard, response.Body)
		check(b, err)
		response.Body.Close()
	}
	reportRate(b, 9000, "records/s")
}

func reportRate(b *testing.B, each int, unit string) {
	b.ReportMetric(float64(b.N*each)/b.Elapsed().Seconds(), unit)
}

// BenchmarkBareExchange is the roofline for a refusal: the same client and the same
// bytes, and a server that only reads and writes them.
func BenchmarkBareExchange(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(b, err)
	defer listener.Close()
	body := appendResult(nil, &refused)
	answer := fmt.Appendf(nil, "HTTP/1.1 429 Too Many Requests\r\nDate: Wed, 06 Jan 2027 07:00:00 GMT\r\nContent-Type: %s\r\n"+
		"Content-Length: %d\r\nRetry-After: 1\r\nWeir-Epoch: 1\r\n\r\n%s", typeJSON, len(body), body)
	go func() {
		c, err := listener.Accept()
		for request := make([]byte, maxHeaderBytes); err == nil; {
			if _, err = c.Read(request); err == nil {
				_, err = c.Write(answer)
			}
		}
	}()
	d := &testServer{t: b, addr: listener.Addr().String()}
	exchange := d.exchanger(api.PathWrite, marshal(b, servicetest.Writes(1, payloadBytes)[0]), refused.HTTPStatus())
	for b.Loop() {
		exchange()
	}
}
