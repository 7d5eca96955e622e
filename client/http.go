package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/weirlog/weir/api"
)

const (
	dialTimeout = 3 * time.Second
	// idleTimeout is shorter than validators' and proxies' own. A connection
	// that they close just as it is reused makes a write's outcome unknown.
	idleTimeout = 20 * time.Second
	// maxAnswerBytes holds the largest page in base64, with its field names.
	maxAnswerBytes = 4 * api.MaxPageBytes
	maxRecordBytes = 2 * api.MaxPayloadBytes
	maxErrorBytes  = 16 << 10
)

// buffers hold answers until they are decoded, which copies what it keeps.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// httpTransport speaks the HTTP API to one endpoint.
type httpTransport struct {
	base  string
	token string
	http  *http.Transport
}

func newHTTPTransports(cfg Config) ([]*httpTransport, error) {
	shared := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     cfg.TLS,
		TLSHandshakeTimeout: cmp.Or(cfg.Timeout, DefaultTimeout), // a handshake outlives its request
		MaxIdleConnsPerHost: maxRequestsInFlight,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
	}
	var transports []*httpTransport
	for _, endpoint := range cfg.Endpoints {
		u, err := url.Parse(endpoint)
		if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" {
			return nil, fmt.Errorf("endpoint %q is not a URL such as https://host:port", endpoint)
		}
		transports = append(transports, &httpTransport{strings.TrimRight(endpoint, "/"), cfg.Token, shared})
	}
	return transports, nil
}

func (t *httpTransport) Close() error {
	t.http.CloseIdleConnections()
	return nil
}

func (t *httpTransport) Info(ctx context.Context) (info api.Info, err error) {
	_, err = t.call(ctx, api.PathInfo, nil, &info)
	return info, err
}

func (t *httpTransport) Write(ctx context.Context, writes []api.Write) ([]api.Result, uint64, error) {
	answer := api.BatchResult{Results: make([]api.Result, 0, len(writes))}
	epoch, err := t.call(ctx, api.PathWrites, api.Batch{Writes: writes}, &answer)
	return answer.Results, epoch, err
}

func (t *httpTransport) Read(ctx context.Context, query Query) (page api.Page, epoch uint64, err error) {
	target := withQuery(api.PathRecords, "from", query.From, "limit", query.Limit, "min_position", query.MinPosition)
	epoch, err = t.call(ctx, target, nil, &page)
	return page, epoch, err
}

func (t *httpTransport) Lookup(ctx context.Context, gateway string, id api.ID) (record api.Record, epoch uint64, err error) {
	epoch, err = t.call(ctx, withQuery(api.PathLookup, "gateway", gateway, "id", id), nil, &record)
	return record, epoch, err
}

func (t *httpTransport) Tail(ctx context.Context, from uint64, deliver func(api.Record, uint64) error) error {
	body, epoch, err := t.open(ctx, withQuery(api.PathTail, "from", from), nil)
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, 64<<10), maxRecordBytes)
	for lines.Scan() {
		if len(lines.Bytes()) == 0 {
			continue
		}
		var record api.Record
		if err := json.Unmarshal(lines.Bytes(), &record); err != nil || record.Position == 0 {
			// The stream was cut, or ends in an error that a new request will repeat.
			break
		}
		if err := deliver(record, epoch); err != nil {
			return err
		}
	}
	return fmt.Errorf("%s: the tail ended: %w", t.base, cmp.Or(lines.Err(), io.EOF))
}

// withQuery adds names and values to a path, leaving out those that are zero.
func withQuery(path string, pairs ...any) string {
	values := url.Values{}
	for i := 0; i < len(pairs); i += 2 {
		if value := pairs[i+1]; value != "" && value != 0 && value != uint64(0) {
			values.Set(fmt.Sprint(pairs[i]), fmt.Sprint(value))
		}
	}
	return strings.TrimSuffix(path+"?"+values.Encode(), "?")
}

// call makes one request, a POST if it has a body, and decodes the answer.
func (t *httpTransport) call(ctx context.Context, target string, request, answer any) (epoch uint64, err error) {
	body, epoch, err := t.open(ctx, target, request)
	if err != nil {
		return epoch, err
	}
	defer body.Close()
	text := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(text)
	text.Reset()
	if _, err = text.ReadFrom(io.LimitReader(body, maxAnswerBytes)); err == nil {
		err = json.Unmarshal(text.Bytes(), answer)
	}
	if err != nil {
		return epoch, fmt.Errorf("%s: unreadable answer: %w", t.base, err)
	}
	return epoch, nil
}

// open returns the body of a 200. It follows no redirect, so the token goes
// only where the caller sent it.
func (t *httpTransport) open(ctx context.Context, target string, body any) (io.ReadCloser, uint64, error) {
	// With no connection, nothing can have left. The transport asks for another
	// only when it is safe to send the request again.
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { connected.Store(false) },
		GotConn: func(httptrace.GotConnInfo) { connected.Store(true) },
	})
	request, err := t.newRequest(ctx, target, body)
	if err != nil {
		return nil, 0, api.Errorf(api.Malformed, "%v", err)
	}
	response, err := t.http.RoundTrip(request)
	if err != nil && !connected.Load() {
		return nil, 0, fmt.Errorf("%w to %s: %w", ErrUnreachable, t.base, err)
	} else if err != nil {
		return nil, 0, fmt.Errorf("%s: %w", t.base, err)
	}
	epoch, _ := strconv.ParseUint(response.Header.Get(api.HeaderEpoch), 10, 64)
	if response.StatusCode == http.StatusOK {
		return response.Body, epoch, nil
	}
	defer response.Body.Close()
	return nil, epoch, t.failure(response)
}

func (t *httpTransport) newRequest(ctx context.Context, target string, body any) (request *http.Request, err error) {
	method, text := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		if text, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	if request, err = http.NewRequestWithContext(ctx, method, t.base+target, bytes.NewReader(text)); err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if t.token != "" && target != api.PathWrites && target != api.PathInfo {
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	return request, nil
}

// failure reads an answer other than 200. One without a reason comes from a
// proxy, whose 5xx says nothing of whether a validator saw the request.
func (t *httpTransport) failure(response *http.Response) error {
	var answer api.Error
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	if json.Unmarshal(text, &answer) == nil && answer.Reason != "" {
		return &answer
	}
	switch status := response.StatusCode; {
	case status == http.StatusRequestEntityTooLarge:
		return api.Errorf(api.TooLarge, "a proxy at %s does not take a request of this size", t.base)
	case status >= http.StatusInternalServerError, status == http.StatusRequestTimeout, status == http.StatusTooManyRequests:
		return fmt.Errorf("%s answered HTTP %d", t.base, status)
	default:
		return api.Errorf(api.Malformed, "%s answered HTTP %d, and not as Weir does; check the endpoint's URL", t.base, status)
	}
}
