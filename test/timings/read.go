package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"google.golang.org/grpc"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
)

func (s *site) lookup(in stretch) row {
	r := row{operation: "Look up " + load{1, in.bytes}.String()}
	gateway, id := s.key.Gateway, in.sample
	r.cells[bareHTTP] = ready(func(ctx context.Context) error {
		return s.call(ctx, fmt.Sprintf("%s?gateway=%s&id=%s", api.PathLookup, gateway, id), nil, new(api.Record))
	})
	r.cells[bareGRPC] = ready(func(ctx context.Context) error {
		_, err := s.stubs.Lookup(s.authorized(ctx), &weirpb.LookupRequest{Gateway: gateway, Id: id[:]})
		return err
	})
	for way, c := range s.clients {
		r.cells[way] = ready(func(ctx context.Context) error {
			_, err := c.Lookup(ctx, gateway, id)
			return err
		})
	}
	r.cells[clientNode] = s.node.cell(nodeOperation{Verb: "lookup", Gateway: gateway, ID: id})
	r.cells[commandLine] = ready(s.weir(1, "read", "--id", id))
	return r
}

// receive reads a tail until it has had so many records.
func receive(pages grpc.ServerStreamingClient[weirpb.Page], records int) error {
	for records > 0 {
		page, err := pages.Recv()
		if err != nil {
			return err
		}
		records -= len(page.Records)
	}
	return nil
}

// search is a read of so many records, from a position or with a filter.
type search struct {
	name    string
	from    uint64
	filter  api.Filter
	records int
}

func (q search) flags() []any {
	switch {
	case q.filter.Gateway != "":
		return []any{"--limit", q.records, "--gateway", q.filter.Gateway}
	case q.from == 0:
		return []any{"--limit", q.records, "--since", api.FormatTime(q.filter.Since)}
	}
	return []any{"--limit", q.records}
}

func (q search) parameter() string {
	switch {
	case q.filter.Gateway != "":
		return "&gateway=" + q.filter.Gateway
	case q.from == 0:
		return "&since=" + url.QueryEscape(api.FormatTime(q.filter.Since))
	}
	return ""
}

func (s *site) read(q search) row {
	r := row{operation: "Read " + q.name}
	paged := func(read func(ctx context.Context, from uint64, limit int) (records int, next uint64, err error)) cell {
		return ready(func(ctx context.Context) error {
			for got, from := 0, q.from; got < q.records; {
				n, next, err := read(ctx, from, min(q.records-got, api.MaxPageRecords))
				if err != nil {
					return err
				}
				if next == from {
					return fmt.Errorf("the log ended after %d records", got)
				}
				got, from = got+n, next
			}
			return nil
		})
	}
	r.cells[bareHTTP] = paged(func(ctx context.Context, from uint64, limit int) (int, uint64, error) {
		var page api.Page
		err := s.call(ctx, fmt.Sprintf("%s?from=%d&limit=%d%s", api.PathRecords, from, limit, q.parameter()), nil, &page)
		return len(page.Records), page.Next, err
	})
	r.cells[bareGRPC] = paged(func(ctx context.Context, from uint64, limit int) (int, uint64, error) {
		page, err := s.stubs.ReadFiltered(s.authorized(ctx), &weirpb.FilteredReadRequest{From: from, Limit: uint32(limit), Filter: weirpb.FromFilter(q.filter)})
		return len(page.GetRecords()), page.GetNext(), err
	})
	for way, c := range s.clients {
		r.cells[way] = paged(func(ctx context.Context, from uint64, limit int) (int, uint64, error) {
			page, err := c.Read(ctx, client.Query{From: from, Limit: limit, Filter: q.filter})
			return len(page.Records), page.Next, err
		})
	}
	r.cells[clientNode] = s.node.cell(q.forNode("read"))
	if q.from > 0 && q.filter.Gateway == "" {
		r.cells[bareKafka] = func() (job, error) { return s.fetch(q) }
	}
	r.cells[commandLine] = ready(s.weir(q.records, slices.Concat([]any{"read", "--from", q.from}, q.flags())...))
	return r
}

func (s *site) tail(q search) row {
	r := row{operation: "Tail through " + q.name}
	r.cells[bareHTTP] = ready(func(ctx context.Context) error {
		body, err := s.open(ctx, fmt.Sprintf("%s?from=%d%s", api.PathTail, q.from, q.parameter()), nil)
		if err != nil {
			return err
		}
		defer body.Close()
		lines := json.NewDecoder(bufio.NewReaderSize(body, 64<<10))
		for got := 0; got < q.records && err == nil; {
			var record api.Record
			if err = lines.Decode(&record); record.Position != 0 {
				got++
			}
		}
		return err
	})
	r.cells[bareGRPC] = ready(func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages, err := s.stubs.TailFiltered(s.authorized(ctx), &weirpb.FilteredTailRequest{From: q.from, Filter: weirpb.FromFilter(q.filter)})
		if err != nil {
			return err
		}
		return receive(pages, q.records)
	})
	for way, c := range s.clients {
		r.cells[way] = ready(func(ctx context.Context) error {
			got := 0
			for page, err := range c.Follow(ctx, client.Query{From: q.from, Filter: q.filter}) {
				if got += len(page.Records); err != nil || got >= q.records {
					return err
				}
			}
			return nil
		})
	}
	r.cells[clientNode] = s.node.cell(q.forNode("tail"))
	r.cells[commandLine] = ready(s.weir(q.records, slices.Concat([]any{"tail", "--from", q.from}, q.flags())...))
	return r
}

func (s *site) readAsJSON(in stretch) row {
	return row{"Read " + in.String() + " with --json", [ways]cell{commandLine: ready(s.weir(in.records, "read", "--json", "--from", in.from, "--limit", in.records))}}
}

// consume has one worker lease a new consumer's only shard, and take a stretch from it.
func (s *site) consume(ctx context.Context, in stretch) row {
	const name = "books"
	r := row{operation: "Consume " + in.String()}
	errEnough := errors.New("the worker has had its records")
	afresh := func(work job) cell {
		return func() (job, error) {
			_ = s.weir(0, "consumer", "remove", name)(ctx) // if it is still there, the next command fails
			return work, s.weir(0, "consumer", "add", name, "--shards", 1, "--from", in.from)(ctx)
		}
	}
	for way, c := range s.clients {
		r.cells[way] = afresh(func(ctx context.Context) error {
			got := 0
			err := c.Consume(ctx, client.Worker{Consumer: name, Apply: func(_ context.Context, _ api.Lease, page api.Page) error {
				if got += len(page.Records); got >= in.records {
					return errEnough
				}
				return nil
			}})
			if errors.Is(err, errEnough) {
				return nil
			}
			return err
		})
	}
	return r
}
