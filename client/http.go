package client

import (
	"bufio"
	"cmp"
	"context"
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
	answer := api.BatchResult{Results: make([]api.Result, 0, len(writes))}
	epoch, err := t.Call(ctx, api.PathWrites, api.Batch{Writes: writes}, &answer)
	return answer.Results, epoch, err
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
