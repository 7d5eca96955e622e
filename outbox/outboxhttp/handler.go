// Package outboxhttp serves an outbox over HTTP, as openapi.yaml in this folder describes.
package outboxhttp

import (
	"cmp"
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

// HeaderCreated carries the time in a transfer's name, in RFC 3339.
const HeaderCreated = "Weir-Created"

const (
	// cancelWait is how long a DELETE waits for the log, unless it says otherwise.
	cancelWait     = 2 * time.Second
	transferPrefix = "/v1/outbox/"
	// maxDiscarded is about a second of reading from loopback.
	maxDiscarded = 1 << 30
)

type handler struct {
	box      *outbox.Outbox
	token    []byte
	budget   *limits.Budget
	users    *Users // nil if any caller may use the token
	admitted admissions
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
			http.MethodDelete: {serve: h.cancel, parameters: []string{"wait"}},
		},
		"/v1/outbox":    {http.MethodGet: {serve: h.list, parameters: []string{"state", "after"}}, http.MethodPost: {serve: h.putAll, parameters: []string{"wait"}}},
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
	if h.users != nil && !route.open && path != "/metrics" { // which a scraper with a copy of the token may read
		if err := r.Context().Value(callerKey{}).(caller).checkUser(h.users, &h.admitted); err != nil {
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

func nameOf(r *http.Request) (name outbox.Name, err error) {
	name.Reference = strings.TrimPrefix(r.URL.Path, transferPrefix)
	given := r.Header.Values(HeaderCreated)
	if _, dated := api.ReferenceTime(name.Reference); len(given) == 0 && dated {
		return name, nil
	}
	if name.Created, err = time.Parse(time.RFC3339, strings.ToUpper(strings.Join(given, " "))); err != nil || name.Created.IsZero() {
		return name, api.FieldErrorf(api.Malformed, HeaderCreated, `send the time at which you created the transfer, as in "%s: 2027-01-31T09:30:00.250Z", `+
			"and the same time in every request for it; only a reference that is a UUIDv7 or a ULID needs none", HeaderCreated)
	}
	return name, nil
}

// parse returns the transfer that a request is about, and how long it may wait for the log.
func parse(r *http.Request, query url.Values, wait time.Duration) (outbox.Name, time.Duration, error) {
	name, err := nameOf(r)
	if err == nil {
		wait, err = waitOf(query, wait)
	}
	return name, wait, err
}

func waitOf(query url.Values, otherwise time.Duration) (time.Duration, error) {
	if !query.Has("wait") {
		return otherwise, nil
	}
	wait, err := time.ParseDuration(query.Get("wait"))
	if err != nil || wait < 0 || wait > MaxWait {
		return 0, api.FieldErrorf(api.Malformed, "wait", "want a time with its unit, such as 500ms or 30s, of at most %.0fs", MaxWait.Seconds())
	}
	return wait, nil
}

func (h *handler) put(w http.ResponseWriter, r *http.Request, query url.Values) error {
	name, wait, err := parse(r, query, 0)
	if err != nil {
		return err
	}
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return api.FieldErrorf(api.Malformed, "Content-Encoding", "the body is stored as it is, so it cannot be sent as %q", encoding)
	}
	item, transfer, err := h.store(r, name)
	if err == nil && wait > 0 && transfer.State.Pending() {
		ctx, cancel := context.WithTimeout(r.Context(), wait)
		defer cancel()
		transfer, err = h.box.Await(ctx, item) // which keeps only the payload's digest
	}
	return conclude(w, transfer, cmp.Or(err, transfer.Refusal()))
}

// conclude answers a request that changes a transfer. A refusal shows what the log holds instead.
func conclude(w http.ResponseWriter, transfer outbox.Transfer, err error) error {
	switch {
	case err != nil && transfer.Position != 0:
		refuseWith(w, err, details{Transfer: transfer})
		return nil
	case err != nil:
		return err
	case transfer.State.Pending() || transfer.State == outbox.Lost:
		return answer(w, http.StatusAccepted, transfer)
	}
	return answer(w, http.StatusOK, transfer)
}

func (h *handler) store(r *http.Request, name outbox.Name) (item outbox.Item, transfer outbox.Transfer, err error) {
	lease := h.budget.Bytes.Lease()
	defer lease.Release()
	item.Name = name
	if item.Payload, err = readBody(r, api.MaxPayloadBytes, &lease); err == nil {
		transfer, err = h.box.PutItem(item)
	}
	return item, transfer, err
}

// readBody reads just one byte past the limit.
func readBody(r *http.Request, limit int, lease *limits.Lease) ([]byte, error) {
	body, err := io.ReadAll(leasedBody{io.LimitReader(r.Body, int64(limit)+1), lease})
	if len(body) > limit || errors.Is(err, errBytes) {
		// Many libraries send a whole body before they read. One that is cut off sees no answer, and so asks again.
		_, _ = io.CopyN(io.Discard, r.Body, maxDiscarded)
	}
	if err != nil && !errors.Is(err, errBytes) {
		// A 4xx would end the caller's repeats, though an earlier one may have been stored.
		err = api.Errorf(outbox.Unconfirmed, "the body did not arrive whole, so repeat the request: %v", err)
	}
	return body, err
}

func (h *handler) get(w http.ResponseWriter, r *http.Request, query url.Values) error {
	name, wait, err := parse(r, query, 0)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), wait)
	defer cancel()
	transfer, err := h.box.Watch(ctx, name)
	if err != nil {
		return err
	}
	return answer(w, http.StatusOK, transfer)
}

func (h *handler) cancel(w http.ResponseWriter, r *http.Request, query url.Values) error {
	name, wait, err := parse(r, query, cancelWait)
	if err != nil {
		return err
	}
	transfer, err := h.box.Cancel(name)
	if err == nil && wait > 0 && transfer.State.Pending() {
		ctx, cancel := context.WithTimeout(r.Context(), wait)
		defer cancel()
		transfer, err = h.box.Wait(ctx, name)
	}
	switch {
	case api.ReasonOf(err) == api.NotFound:
		err = api.Errorf(outbox.Unconfirmed, "the void for reference %q has lost to a record that the log no longer holds; repeat the request", name.Reference)
	case err != nil:
	case transfer.State == outbox.Committed || transfer.State == outbox.Conflict:
		err = api.Errorf(outbox.AlreadySent, "reference %q is in the log at position %d, so it cannot be cancelled", name.Reference, transfer.Position)
	case transfer.State == outbox.TooOld:
		err = transfer.Refusal()
	}
	return conclude(w, transfer, err)
}

func (h *handler) list(w http.ResponseWriter, _ *http.Request, query url.Values) error {
	transfers, err := h.box.List(outbox.State(query.Get("state")), query.Get("after"))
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
	if status := h.box.Status(); status.Full { // which says more to those who have the token
		return api.Errorf(outbox.Full, "the outbox is full; /v1/status says why")
	} else if status.LacksReferences {
		return api.Errorf(outbox.Unconfirmed, "the outbox takes no new transfer yet; /v1/status says why")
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

func refuse(w http.ResponseWriter, err error) { refuseWith(w, err, details{}) }

// details is what a refusal may have beside its error.
type details struct {
	Transfer outbox.Transfer `json:"transfer,omitzero"`
	Taken    *int            `json:"taken,omitempty"`
}

func refuseWith(w http.ResponseWriter, err error, more details) {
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
	case outbox.Full, outbox.Unconfirmed, outbox.Stopped, api.OverCapacity, api.Unbundle:
		status = http.StatusServiceUnavailable
		w.Header().Set("Retry-After", "1")
	}
	body := struct {
		api.Error
		details
	}{*refusal, more}
	if body.Field == "created" && more.Taken == nil {
		body.Field = HeaderCreated
	}
	_ = answer(w, status, body)
}
