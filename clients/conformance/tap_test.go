//go:build extras

package conformance

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
)

// tap is a TLS proxy in front of one validator. It notes what a client sends,
// and lets a case change the answers.
type tap struct {
	url, caFile string

	mu        sync.Mutex
	exchanges []exchange
	tails     int
}

// exchange is one request of writes.
type exchange struct {
	arrived, answered time.Time
	results           []api.Result
}

type edits struct {
	// request sees every request before it is passed on.
	request func(*http.Request)
	// response sees every answer. An error turns it into the proxy's own 502.
	response func(*http.Response) error
	// results sees the answer to the nth request of writes, from 0.
	results func(n int, results []api.Result) error
}

func (f *fixture) tap(validator int, edit edits) *tap {
	target, err := url.Parse(f.cluster.URL(validator))
	must(f.T, err)
	t := &tap{caFile: filepath.Join(f.TempDir(), "ca.pem")}
	quiet := log.New(io.Discard, "", 0)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		arrived := time.Now()
		r.Header.Del("Accept") // cases edit whole answers, and not parts
		if edit.request != nil {
			edit.request(r)
		}
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ErrorLog = quiet
		proxy.ModifyResponse = func(response *http.Response) error { return t.pass(response, arrived, edit) }
		proxy.ServeHTTP(w, r)
	}))
	server.Config.ErrorLog = quiet
	server.StartTLS()
	f.Cleanup(server.Close)
	t.url = server.URL
	must(f.T, os.WriteFile(t.caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return t
}

// only configures a client that knows nothing but the tap.
func (t *tap) only() request { return request{Endpoints: []string{t.url}, CAFile: t.caFile} }

func (t *tap) pass(response *http.Response, arrived time.Time, edit edits) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if edit.response != nil {
		if err := edit.response(response); err != nil {
			return err
		}
	}
	if response.Request.URL.Path == api.PathTail {
		t.tails++
	}
	if response.Request.URL.Path != api.PathWrites || response.StatusCode != http.StatusOK {
		return nil
	}

	var batch api.BatchResult
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&batch); err != nil {
		return err
	}
	t.exchanges = append(t.exchanges, exchange{arrived, time.Now(), batch.Results})
	if edit.results != nil {
		if err := edit.results(len(t.exchanges)-1, batch.Results); err != nil {
			return err
		}
	}
	text, err := json.Marshal(batch)
	response.Body = io.NopCloser(bytes.NewReader(text))
	response.Header.Del("Content-Length")
	return err
}

func (t *tap) seen() []exchange {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.exchanges)
}

func (t *tap) tailing() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.tails > 0
}
