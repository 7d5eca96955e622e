package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"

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
	r.cells[commandLine] = ready(s.weir(1, "read", "--id", id))
	return r
}

func (s *site) read(in stretch) row {
	r := row{operation: "Read " + in.String()}
	paged := func(read func(ctx context.Context, from uint64, limit int) (records int, err error)) cell {
		return ready(func(ctx context.Context) error {
			for got := 0; got < in.records; {
				n, err := read(ctx, in.from+uint64(got), min(in.records-got, api.MaxPageRecords))
				if err != nil {
					return err
				}
				if got += n; n == 0 {
					return fmt.Errorf("the log ended after %d records", got)
				}
			}
			return nil
		})
	}
	r.cells[bareHTTP] = paged(func(ctx context.Context, from uint64, limit int) (int, error) {
		var page api.Page
		err := s.call(ctx, fmt.Sprintf("%s?from=%d&limit=%d", api.PathRecords, from, limit), nil, &page)
		return len(page.Records), err
	})
	r.cells[bareGRPC] = paged(func(ctx context.Context, from uint64, limit int) (int, error) {
		page, err := s.stubs.Read(s.authorized(ctx), &weirpb.ReadRequest{From: from, Limit: uint32(limit)})
		return len(page.GetRecords()), err
	})
	for way, c := range s.clients {
		r.cells[way] = paged(func(ctx context.Context, from uint64, limit int) (int, error) {
			page, err := c.Read(ctx, client.Query{From: from, Limit: limit})
			return len(page.Records), err
		})
	}
	r.cells[commandLine] = ready(s.weir(in.records, "read", "--from", in.from, "--limit", in.records))
	return r
}

func (s *site) tail(in stretch) row {
	r := row{operation: "Tail through " + in.String()}
	r.cells[bareHTTP] = ready(func(ctx context.Context) error {
		body, err := s.open(ctx, fmt.Sprintf("%s?from=%d", api.PathTail, in.from), nil)
		if err != nil {
			return err
		}
		defer body.Close()
		records := json.NewDecoder(bufio.NewReaderSize(body, 64<<10))
		for got := 0; got < in.records && err == nil; got++ {
			err = records.Decode(new(api.Record))
		}
		return err
	})
	r.cells[bareGRPC] = ready(func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages, err := s.stubs.Tail(s.authorized(ctx), &weirpb.TailRequest{From: in.from})
		if err != nil {
			return err
		}
		return receive(pages, in.records)
	})
	for way, c := range s.clients {
		r.cells[way] = ready(func(ctx context.Context) error {
			for record, err := range c.Tail(ctx, in.from) {
				if err != nil || record.Position+1 == in.from+uint64(in.records) {
					return err
				}
			}
			return nil
		})
	}
	r.cells[commandLine] = ready(s.weir(in.records, "tail", "--from", in.from, "--limit", in.records))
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
