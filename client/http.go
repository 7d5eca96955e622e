package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"

	"github.com/segmentio/encoding/json"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

const maxRecordBytes = 2 * api.MaxPayloadBytes

// httpTransport is the Transport for the HTTP API.
type httpTransport struct{ endpoint.Endpoint }

func newHTTPTransports(cfg Config) ([]*httpTransport, error) {
	endpoints, err := endpoint.New(cfg.Endpoints, endpoint.Options{
		Token: cfg.Token, TLS: cfg.TLS,
		HandshakeTimeout: cmp.Or(cfg.Timeout, DefaultTimeout), IdleConnections: maxRequestsInFlight,
	})
	transports := make([]*httpTransport, len(endpoints))
	for i := range endpoints {
		transports[i] = &httpTransport{endpoints[i]}
	}
	return transports, err
}

func (t *httpTransport) Info(ctx context.Context) (info api.Info, err error) {
	_, err = t.Call(ctx, api.PathInfo, nil, &info)
	return info, err
}

func (t *httpTransport) Write(ctx context.Context, writes []api.Write) ([]api.Result, uint64, error) {
	return t.submit(ctx, api.Batch{Writes: writes})
}

func (t *httpTransport) WriteOrdered(ctx context.Context, order api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	results, epoch, err := t.submit(ctx, api.Batch{Writes: writes, Order: &order})
	return results, epoch, t.unlessTooOld(err, "order")
}

func (t *httpTransport) submit(ctx context.Context, batch api.Batch) ([]api.Result, uint64, error) {
	answer := api.BatchResult{Results: make([]api.Result, 0, len(batch.Writes))}
	epoch, err := t.Call(ctx, api.PathWrites, batch, &answer)
	return answer.Results, epoch, err
}

// unlessTooOld returns err, unless that is how release 0.1.0 turns down a field
// that it does not know or, with no field, a route. Another validator may be newer.
func (t *httpTransport) unlessTooOld(err error, field string) error {
	if answer, ok := errors.AsType[*api.Error](err); ok && answer.Reason == api.Malformed && answer.Field == field {
		return api.Errorf(api.UpgradeNeeded, "the validator at %s is too old for this request: %v", t.URL, err)
	}
	return err
}

func (t *httpTransport) LookupOwn(ctx context.Context, request api.OwnLookup) (record api.Record, epoch uint64, err error) {
	epoch, err = t.Call(ctx, api.PathOwnLookup, request, &record)
	return record, epoch, t.unlessTooOld(err, "")
}

func (t *httpTransport) Read(ctx context.Context, query Query) (page api.Page, epoch uint64, err error) {
	target := withQuery(api.PathRecords, "from", query.From, "limit", query.Limit, "min_position", query.MinPosition)
	epoch, err = t.Call(ctx, target, nil, &page)
	return page, epoch, err
}

func (t *httpTransport) Lookup(ctx context.Context, gateway string, id api.ID) (record api.Record, epoch uint64, err error) {
	epoch, err = t.Call(ctx, withQuery(api.PathLookup, "gateway", gateway, "id", id), nil, &record)
	return record, epoch, err
}

func (t *httpTransport) Tail(ctx context.Context, from uint64, deliver func(api.Record, uint64) error) error {
	body, epoch, err := t.Open(ctx, withQuery(api.PathTail, "from", from), nil)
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
	return fmt.Errorf("%s: the tail ended: %w", t.URL, cmp.Or(lines.Err(), io.EOF))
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
