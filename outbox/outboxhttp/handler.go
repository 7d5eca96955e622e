// Package outboxhttp serves an outbox over HTTP, as openapi.yaml in this folder describes.
package outboxhttp

import (
	"context"
	"crypto/subtle"
	_ "embed"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/bearer"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/outbox"
)

// OpenAPI describes the interface.
//
//go:embed openapi.yaml
var OpenAPI []byte

// MaxWait is the longest that one request may wait for a commit.
const MaxWait = time.Minute

const (
	transferPrefix = "/v1/outbox/"
	// maxDiscarded is about a second of reading from loopback.
	maxDiscarded = 1 << 30
)

type handler struct {
	box    *outbox.Outbox
	token  []byte
	budget *limits.Budget
	// ownUser means that the token counts only from this process's user and from root.
	ownUser bool
	// routes holds the methods of each path. A ServeMux would clean a reference such
	// as "a//b" into another transfer's.
	routes map[string]map[string]route
}

type route struct {
	serve      func(w http.ResponseWriter, r *http.Request, query url.Values) error
	parameters []string
	open       bool // needs no token
}

// Handler serves box to those who have the token. Loopback alone is no protection,
// since every local user and every page in a browser can reach it.
func Handler(box *outbox.Outbox, token string) http.Handler { return newHandler(box, token) }

func newHandler(box *outbox.Outbox, token string) *handler {
	h := &handler{box: box, token: []byte(token), budget: limits.New(config.Limits{Connections: maxCallers, BufferedBytes: maxBufferedBytes})}
	h.routes = map[string]map[string]route{
		transferPrefix: {
			http.MethodPut:    {serve: h.put, parameters: []string{"wait"}},
			http.MethodGet:    {serve: h.get, parameters: []string{"wait"}},
			http.MethodDelete: {serve: h.cancel},
		},
		"/v1/outbox":    {http.MethodGet: {serve: h.list, parameters: []string{"state", "after"}}},
		"/v1/prune":     {http.MethodPost: {serve: h.prune, parameters: []string{"before", "lost"}}},
		"/v1/status":    {http.MethodGet: {serve: h.status}},
		"/metrics":      {http.MethodGet: {serve: serveWith(metrics(box))}},
		"/healthz":      {http.MethodGet: {serve: h.alive, open: true}},
		"/readyz":       {http.MethodGet: {serve: h.ready, open: true}},
		"/openapi.yaml": {http.MethodGet: {serve: describe, open: true}},
	}
	return h
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if err := h.serve(w, r); err != nil {
		refuse(w, err)
	}
}

func (h *handler) serve(w http.ResponseWriter, r *http.Request) error {
	path := r.URL.Path
	if strings.HasPrefix(path, transferPrefix) {
		path = transferPrefix
	}
	method := r.Method
	if method == http.MethodHead { // as many health checks ask
		method = http.MethodGet
	}
	route, known := h.routes[path][method]
	if turnedAway(w, r) && !route.open { // probes are answered, so that a full outbox does not look dead
		return errCallers
	}
	if err := checkToken(r, h.token); err != nil && !route.open {
		return err
	}
	if h.ownUser && !route.open && path != "/metrics" { // which a scraper with a copy of the token may read
		if err := r.Context().Value(callerKey{}).(caller).checkUser(); err != nil {
			return err
		}
	}
	if !known {
		advice := "/openapi.yaml lists what it has"
		if methods := h.routes[path]; methods != nil {
			advice = "that path takes " + strings.Join(slices.Sorted(maps.Keys(methods)), ", ")
		}
		return api.Errorf(api.Malformed, "the outbox has no %s %s; %s", r.Method, r.URL.EscapedPath(), advice)
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return api.Errorf(api.Malformed, "the query: %v", err)
	}
	for name := range query {
		if !slices.Contains(route.parameters, name) {
			return api.Errorf(api.Malformed, "this request takes no parameter %q; a ? in a reference is written %%3F", name)
		}
	}
	return route.serve(w, r, query)
}

// RequireToken guards a handler of the program's own as Handler guards the outbox.
func RequireToken(token string, inner http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := checkToken(r, []byte(token)); err != nil {
			refuse(w, err)
		} else {
			inner.ServeHTTP(w, r)
		}
	})
}

func checkToken(r *http.Request, token []byte) error {
	if given := bearer.Token(r.Header.Get("Authorization")); given == "" || subtle.ConstantTimeCompare([]byte(given), token) != 1 {
		return api.Errorf(api.Unauthorized, `send the outbox's token, which is in its token file, as "Authorization: Bearer TOKEN"`)
	}
	return nil
}

func referenceOf(r *http.Request) string { return strings.TrimPrefix(r.URL.Path, transferPrefix) }

func (h *handler) put(w http.ResponseWriter, r *http.Request, query url.Values) error {
	wait, err := waitOf(query)
	if err != nil {
		return err
	}
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return api.FieldErrorf(api.Malformed, "Content-Encoding", "the body is stored as it is, so it cannot be sent as %q", encoding)
	}
	transfer, err := h.store(r)
	if err == nil && wait > 0 && transfer.State == outbox.Waiting {
		transfer, err = h.wait(r, wait)
	}
	switch {
	case err != nil:
		return err
	case transfer.State == outbox.Cancelled:
		return api.Errorf(outbox.WasCancelled, "reference %q was cancelled", transfer.Reference)
	case transfer.State == outbox.TooOld:
		return api.Errorf(api.TooOld, "reference %q may have committed so long ago that the log has forgotten it; look for ID %s in the log's backup", transfer.Reference, transfer.ID)
	case transfer.State == outbox.Committed:
		return answer(w, http.StatusOK, transfer)
	}
	return answer(w, http.StatusAccepted, transfer)
}

// store reads just enough of a body that is too large for Put to refuse it.
func (h *handler) store(r *http.Request) (outbox.Transfer, error) {
	lease := h.budget.Bytes.Lease()
	defer lease.Release()
	payload, err := io.ReadAll(leasedBody{io.LimitReader(r.Body, api.MaxPayloadBytes+1), &lease})
	if len(payload) > api.MaxPayloadBytes || errors.Is(err, errBytes) {
		// Many libraries send a whole body before they read. One that is cut off sees no answer, and so asks again.
		_, _ = io.CopyN(io.Discard, r.Body, maxDiscarded)
	}
	switch {
	case errors.Is(err, errBytes):
		return outbox.Transfer{}, err
	case err != nil:
		return outbox.Transfer{}, api.FieldErrorf(api.Malformed, "payload", "the body did not arrive whole: %v", err)
	}
	return h.box.Put(referenceOf(r), payload)
}

func (h *handler) get(w http.ResponseWriter, r *http.Request, query url.Values) error {
	wait, err := waitOf(query)
	if err != nil {
		return err
	}
	transfer, err := h.wait(r, wait)
	if err != nil {
		return err
	}
	return answer(w, http.StatusOK, transfer)
}

func (h *handler) wait(r *http.Request, wait time.Duration) (outbox.Transfer, error) {
	ctx, cancel := context.WithTimeout(r.Context(), wait)
	defer cancel()
	return h.box.Wait(ctx, referenceOf(r))
}

func waitOf(query url.Values) (time.Duration, error) {
	if !query.Has("wait") {
		return 0, nil
	}
	wait, err := time.ParseDuration(query.Get("wait"))
	if err != nil || wait < 0 || wait > MaxWait {
		return 0, api.FieldErrorf(api.Malformed, "wait", "want a time with its unit, such as 500ms or 30s, of at most %.0fs", MaxWait.Seconds())
	}
	return wait, nil
}

func (h *handler) cancel(w http.ResponseWriter, r *http.Request, _ url.Values) error {
	transfer, err := h.box.Cancel(referenceOf(r))
	if err != nil {
		return err
	}
	return answer(w, http.StatusOK, transfer)
}

func (h *handler) list(w http.ResponseWriter, _ *http.Request, query url.Values) error {
	var after api.ID
	if query.Has("after") && after.UnmarshalText([]byte(query.Get("after"))) != nil {
		return api.FieldErrorf(api.Malformed, "after", "want the id of the last transfer on the page before")
	}
	transfers, err := h.box.List(outbox.State(query.Get("state")), after)
	if err != nil {
		return err
	}
	return answer(w, http.StatusOK, map[string][]outbox.Transfer{"transfers": transfers})
}

func (h *handler) prune(w http.ResponseWriter, r *http.Request, query url.Values) (err error) {
	var which outbox.Pruning
	if which.Before, err = time.Parse(time.RFC3339, query.Get("before")); err != nil {
		return api.FieldErrorf(api.Malformed, "before", "want a time such as 2027-01-31T00:00:00Z; a + in a query is written %%2B")
	}
	if query.Has("lost") {
		if which.Lost, err = strconv.ParseBool(query.Get("lost")); err != nil {
			return api.FieldErrorf(api.Malformed, "lost", "want true or false")
		}
	}
	pruned, err := h.box.Prune(r.Context(), which)
	if err != nil {
		return err
	}
	return answer(w, http.StatusOK, map[string]int{"pruned": pruned})
}

func (h *handler) status(w http.ResponseWriter, _ *http.Request, _ url.Values) error {
	return answer(w, http.StatusOK, h.box.Status())
}

// alive and ready ignore the cluster: an outage is when the outbox is needed most.
func (h *handler) alive(w http.ResponseWriter, _ *http.Request, _ url.Values) error {
	select {
	case <-h.box.Done():
		return api.Errorf(outbox.Stopped, "the outbox has stopped")
	default:
		return answer(w, http.StatusOK, struct{}{})
	}
}

func (h *handler) ready(w http.ResponseWriter, r *http.Request, query url.Values) error {
	switch status := h.box.Status(); { // which says more to those who have the token
	case status.Forgot:
		return api.Errorf(outbox.Forgot, "the outbox takes no new reference; /v1/status says why")
	case status.Full:
		return api.Errorf(outbox.Full, "the outbox is full; /v1/status says why")
	}
	return h.alive(w, r, query)
}

func describe(w http.ResponseWriter, _ *http.Request, _ url.Values) error {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = w.Write(OpenAPI)
	return nil
}

func serveWith(inner http.Handler) func(http.ResponseWriter, *http.Request, url.Values) error {
	return func(w http.ResponseWriter, r *http.Request, _ url.Values) error {
		inner.ServeHTTP(w, r)
		return nil
	}
}

// answer returns nil, since a caller that has gone cannot be told anything else.
func answer(w http.ResponseWriter, status int, body any) error {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
	return nil
}

func refuse(w http.ResponseWriter, err error) {
	refusal, ok := errors.AsType[*api.Error](err)
	if !ok { // the request's context has ended
		refusal = api.Errorf(outbox.Stopped, "the outbox is stopping: %v", err)
	}
	status := refusal.Reason.HTTPStatus()
	switch refusal.Reason {
	case api.Unauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case outbox.WasCancelled, outbox.AlreadySent:
		status = http.StatusConflict
	case outbox.Full, outbox.Forgot, outbox.Unconfirmed, outbox.Stopped, api.OverCapacity:
		status = http.StatusServiceUnavailable
		w.Header().Set("Retry-After", "1")
	}
	_ = answer(w, status, refusal)
}
