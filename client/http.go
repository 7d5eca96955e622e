package client

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"net/url"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/endpoint/recordjson"
)

// httpTransport is the Transport for the HTTP API.
type httpTransport struct{ endpoint.Endpoint }

func newHTTPTransports(cfg Config) ([]Transport, error) {
	endpoints, err := endpoint.New(cfg.Endpoints, endpoint.Options{
		Token: cfg.Token, TLS: cfg.TLS, Dial: cfg.Dial, Unzstd: cfg.Unzstd,
		HandshakeTimeout: cmp.Or(cfg.Timeout, DefaultTimeout), IdleConnections: maxRequestsInFlight, MaxConnections: cfg.MaxConnections,
	})
	transports := make([]Transport, len(endpoints))
	for i := range endpoints {
		transports[i] = &httpTransport{endpoints[i]}
	}
	return transports, err
}

func (t *httpTransport) String() string { return t.URL }
func (t *httpTransport) Host() string   { return endpoint.DirectHost(t.URL) }

func (t *httpTransport) At(address netip.Addr, among int) (Transport, error) {
	return &httpTransport{t.Endpoint.At(address, among)}, nil
}

func (t *httpTransport) Info(ctx context.Context) (info api.Info, err error) {
	_, err = t.Call(ctx, api.PathInfo, nil, &info)
	return info, err
}

func (t *httpTransport) Write(ctx context.Context, writes []api.Write) ([]api.Result, uint64, error) {
	return t.submit(ctx, api.Batch{Writes: writes})
}

func (t *httpTransport) WriteOrdered(ctx context.Context, order api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	return t.submit(ctx, api.Batch{Writes: writes, Order: &order})
}

func (t *httpTransport) submit(ctx context.Context, batch api.Batch) ([]api.Result, uint64, error) {
	if len(batch.Writes) > 0 {
		ctx = endpoint.WithOutbox(ctx, batch.Writes[0].Outbox)
	}
	return t.Endpoint.Write(ctx, batch)
}

func (t *httpTransport) LookupOwn(ctx context.Context, request api.OwnLookup) (record api.Record, epoch uint64, err error) {
	epoch, err = t.Call(ctx, api.PathOwnLookup, request, &record)
	return record, epoch, t.unlessBlank(err, record.Position)
}

func (t *httpTransport) Read(ctx context.Context, query Query) (page api.Page, epoch uint64, err error) {
	epoch, err = t.Fetch(ctx, query.target(api.PathRecords), nil, func(text []byte) (err error) {
		page, err = new(recordjson.Decoder).Page(text)
		return err
	})
	return page, epoch, t.unlessBlank(err, page.Next)
}

func (q Query) target(path string) string {
	return withFilter(path, q.Filter, api.ParamCursor, q.Cursor.String(), "from", q.From, api.ParamEpoch, q.Epoch, "limit", q.Limit, "min_position", q.MinPosition)
}

// unlessBlank fails a 200 that lacks a position which every validator's would have.
func (t *httpTransport) unlessBlank(err error, position uint64) error {
	if err == nil && position == 0 {
		return fmt.Errorf("%s answered, but not as Weir does", t.URL)
	}
	return err
}

func (t *httpTransport) Lookup(ctx context.Context, gateway string, id api.ID) (record api.Record, epoch uint64, err error) {
	epoch, err = t.Call(ctx, withQuery(api.PathLookup, "gateway", gateway, "id", id), nil, &record)
	return record, epoch, t.unlessBlank(err, record.Position)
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
