// Package endpoint makes single requests of Weir's HTTP API, and tells their
// failures apart. The public client links it, so it must import no server code.
package endpoint

import (
	"bytes"
	"context"
	"crypto/tls"
	stdjson "encoding/json"
	"errors"
	"fmt"
	"io"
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
)

var (
	// ErrUnreachable marks a request that has certainly had no effect.
	ErrUnreachable = errors.New("cannot connect")
	// ErrProxyLimit marks a 413 that is no validator's. Like any other word of a proxy,
	// it does not prove that the request went no further.
	ErrProxyLimit = errors.New("a proxy does not take a request of this size")
)

// Endpoint is a validator, or a proxy in front of some. It never retries, and
// follows no redirect, so the token goes only where the caller sent it.
type Endpoint struct {
	Unzstd func(io.Reader) io.Reader // may be nil
	// URL has no final slash.
	URL       string
	Token     string
	Transport *http.Transport

	dial Dial
	// servesPlain, for an http:// URL from New, is set once it has answered as Weir does.
	servesPlain *atomic.Bool
	// statesEpoch, for a URL from New, is whether its latest 200 had api.HeaderEpoch.
	statesEpoch *atomic.Bool
}

// ParseURL returns an endpoint's URL without a final slash, if text is one.
func ParseURL(text string) (base string, ok bool) {
	u, err := url.Parse(text)
	return strings.TrimRight(text, "/"), err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != ""
}

// Options is what the endpoints of one cluster share.
type Options struct {
	Unzstd func(io.Reader) io.Reader // may be nil
	Token  string
	TLS    *tls.Config
	Dial   Dial
	// HandshakeTimeout ends a TLS handshake, which outlives its request.
	HandshakeTimeout time.Duration
	// IdleConnections is how many are kept for each endpoint.
	IdleConnections int
	// MaxConnections, if set, is shared evenly, so that an endpoint that hangs leaves the others theirs.
	MaxConnections int
}

// New returns an Endpoint for each URL, all on one Transport.
func New(urls []string, o Options) ([]Endpoint, error) {
	shared := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         o.Dial.checked,
		TLSClientConfig:     o.TLS,
		TLSHandshakeTimeout: o.HandshakeTimeout,
		MaxIdleConnsPerHost: o.IdleConnections,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
	}
	if o.MaxConnections > 0 {
		shared.MaxConnsPerHost = max(o.MaxConnections/max(len(urls), 1), 1)
	}
	endpoints := make([]Endpoint, len(urls))
	for i, text := range urls {
		base, ok := ParseURL(text)
		if !ok {
			return nil, fmt.Errorf("endpoint %q is not a URL such as https://host:7401", text)
		}
		endpoints[i] = Endpoint{URL: base, Token: o.Token, Unzstd: o.Unzstd, Transport: shared, dial: o.Dial, statesEpoch: new(atomic.Bool)}
		if !strings.HasPrefix(strings.ToLower(base), "https:") {
			endpoints[i].servesPlain = new(atomic.Bool)
		}
	}
	return endpoints, nil
}

// OutsideLimit is for a request with no end, which would keep one of the MaxConnections from all others.
func (e Endpoint) OutsideLimit() Endpoint {
	if e.Transport.MaxConnsPerHost > 0 {
		e.Transport = e.Transport.Clone()
		e.Transport.MaxConnsPerHost, e.Transport.DisableKeepAlives = 0, true
	}
	return e
}

// Close releases the Transport's idle connections.
func (e Endpoint) Close() error {
	e.Transport.CloseIdleConnections()
	return nil
}

// buffers hold answers until they are decoded, which copies what it keeps.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Call is Open in JSON: it posts request unless that is nil, and decodes the answer.
func (e Endpoint) Call(ctx context.Context, target string, request, answer any) (epoch uint64, err error) {
	var post *Post
	if request != nil {
		post = &Post{ContentType: "application/json"}
		if post.Body, err = stdjson.Marshal(request); err != nil { // the quick one ignores omitzero
			return 0, api.Errorf(api.Malformed, "%v", err)
		}
	}
	return e.Fetch(ctx, target, post, func(text []byte) error { return json.Unmarshal(text, answer) })
}

// Fetch is Open that hands the whole answer to decode, which must not keep it.
func (e Endpoint) Fetch(ctx context.Context, target string, post *Post, decode func(text []byte) error) (epoch uint64, err error) {
	body, epoch, err := e.Open(ctx, target, post)
	if err != nil {
		return epoch, err
	}
	defer body.Close()
	text := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(text)
	text.Reset()
	if _, err = text.ReadFrom(io.LimitReader(body, maxAnswerBytes)); err == nil {
		err = decode(text.Bytes())
	}
	if err != nil {
		return epoch, fmt.Errorf("%s: unreadable answer: %w", e.URL, err)
	}
	return epoch, nil
}

// Post is the content of a POST.
type Post struct {
	ContentType, Accept string
	Body                []byte
}

// Open makes one request, a GET if post is nil, and returns the body of a 200.
// The epoch is zero if the answer stated none. An error is an *api.Error if a
// validator turned the request down, and wraps ErrUnreachable if it had no effect.
// Any other leaves open whether a validator saw the request.
func (e Endpoint) Open(ctx context.Context, target string, post *Post) (body io.ReadCloser, epoch uint64, err error) {
	if sendsBearer(target) {
		e.Token = BearerOf(ctx, e.Token)
	}
	if e.sendsToken(target) {
		if err := e.confirmPlain(ctx); err != nil {
			return nil, 0, err
		}
	}
	// With no connection, nothing can have left. The transport asks for another
	// only when it is safe to send the request again.
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { connected.Store(false) },
		GotConn: func(httptrace.GotConnInfo) { connected.Store(true) },
	})
	request, err := e.newRequest(ctx, target, post)
	if err != nil {
		return nil, 0, api.Errorf(api.Malformed, "%v", err)
	}
	response, err := e.Transport.RoundTrip(request)
	if err != nil && !connected.Load() {
		return nil, 0, fmt.Errorf("%w to %s: %w", ErrUnreachable, e.URL, err)
	} else if err != nil {
		return nil, 0, fmt.Errorf("%s: %w", e.URL, err)
	}
	epoch, _ = strconv.ParseUint(response.Header.Get(api.HeaderEpoch), 10, 64)
	if response.StatusCode == http.StatusOK {
		if e.statesEpoch != nil {
			e.statesEpoch.Store(epoch != 0)
		}
		if body = watched(ctx, response.Body); e.Unzstd != nil && response.Header.Get("Content-Encoding") == api.EncodingZstd {
			body = struct {
				io.Reader
				io.Closer
			}{e.Unzstd(body), body}
		}
		return body, epoch, nil
	}
	defer response.Body.Close()
	return nil, epoch, e.failure(response, target, epoch)
}

func (e Endpoint) sendsToken(target string) bool { return e.Token != "" && sendsBearer(target) }

func sendsBearer(target string) bool {
	return target != api.PathWrites && target != api.PathOwnLookup && target != api.PathCheckIn && !strings.HasPrefix(target, api.PathInfo)
}

// confirmPlain asks, with no token, whether an http:// URL really serves plain text.
// If it is a slip for https://, the token would cross the network before anything failed.
func (e Endpoint) confirmPlain(ctx context.Context) error {
	if e.servesPlain == nil || e.servesPlain.Load() {
		return nil
	}
	_, err := e.Call(ctx, api.PathInfo, nil, new(api.Info))
	if err == nil {
		e.servesPlain.Store(true)
	}
	return err
}

func (e Endpoint) newRequest(ctx context.Context, target string, post *Post) (*http.Request, error) {
	method, body := http.MethodGet, []byte(nil)
	if post != nil {
		method, body = http.MethodPost, post.Body
	}
	request, err := http.NewRequestWithContext(ctx, method, e.URL+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if post != nil {
		request.Header.Set("Content-Type", post.ContentType)
	}
	if post != nil && post.Accept != "" {
		request.Header.Set("Accept", post.Accept)
	}
	if e.Unzstd != nil && post == nil {
		request.Header.Set("Accept-Encoding", api.EncodingZstd)
	}
	if log := LogOf(ctx); log != "" {
		request.Header.Set(api.HeaderLog, log)
	}
	if epoch := EpochOf(ctx); epoch != "" {
		request.Header.Set(api.HeaderEpoch, epoch)
		if target == api.PathWrites { // in both ways, since a proxy may drop either
			request.URL.RawQuery = api.ParamEpoch + "=" + epoch
		}
	}
	if report := outboxOf(ctx); report.Given {
		request.Header.Set(api.HeaderOutbox, string(report.AppendHeader(nil)))
	}
	if strings.HasPrefix(target, api.PathAdmin) {
		request.Header.Set(api.HeaderVersion, api.Version)
	}
	if e.sendsToken(target) {
		request.Header.Set("Authorization", "Bearer "+e.Token)
	}
	return request, nil
}

// Command sends a command under a ticket, and again under each new one that the cluster gives. The
// caller keeps the ticket for its next attempt, so that the command takes effect at most once.
func (e Endpoint) Command(ctx context.Context, command api.Command, ticket *string) (result api.CommandResult, err error) {
	for {
		_, err := e.Call(ctx, api.PathAdmin+"?ticket="+url.QueryEscape(*ticket), command, &result)
		if api.TicketIn(err) == "" {
			return result, err
		}
		*ticket = api.TicketIn(err)
	}
}
