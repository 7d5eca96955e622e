package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// rareRecords is how many records the second gateway writes.
const rareRecords = 100

// search is a filtered read from the start of the log, of so many records.
type search struct {
	name    string
	filter  api.Filter
	records int
}

// searches adds the records of a rare gateway, and lists the reads by time and by gateway.
func (s *site) searches(ctx context.Context, many stretch) ([]row, error) {
	key := client.GenerateKey()
	key.Gateway = "cafe"
	if err := s.AddGateways(ctx, []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}); err != nil {
		return nil, err
	}
	few, err := s.fill(ctx, key, load{rareRecords, many.bytes})
	if err != nil {
		return nil, err
	}
	middle, err := s.clients[clientHTTP].Lookup(ctx, s.key.Gateway, many.sample)
	if err != nil {
		return nil, err
	}
	searches := []search{
		{fmt.Sprintf("%s from a time", few), api.Filter{Since: middle.Time.Time}, few.records},
		{fmt.Sprintf("%s from a time", many), api.Filter{Since: middle.Time.Add(-time.Hour)}, many.records},
		{fmt.Sprintf("a gateway's %s, after %s", few, cli.Count(many.records, "other")), api.Filter{Gateway: key.Gateway}, few.records},
		{fmt.Sprintf("a gateway's %s", many), api.Filter{Gateway: s.key.Gateway}, many.records},
	}
	var rows []row
	for _, way := range []func(search) row{s.readFiltered, s.tailFiltered} {
		for _, q := range searches {
			rows = append(rows, way(q))
		}
	}

	backup := s.path("searched")
	backUp := sync.OnceValue(func() error { return s.weir(1, "backup", backup)(ctx) })
	fromBackup := func(operation string, lines int, args ...any) row {
		read := s.weir(lines, append([]any{"read", "--backup", backup}, args...)...)
		return row{"From a backup: " + operation, [ways]cell{commandLine: func() (job, error) { return read, backUp() }}}
	}
	for _, q := range searches {
		rows = append(rows, fromBackup(q.name, q.records, q.flags()...))
	}
	return append(rows, fromBackup("1 record by its ID", 1, "--gateway", key.Gateway, "--id", few.sample)), nil
}

func (q search) flags() []any {
	if q.filter.Gateway != "" {
		return []any{"--limit", q.records, "--gateway", q.filter.Gateway}
	}
	return []any{"--limit", q.records, "--since", api.FormatTime(q.filter.Since)}
}

func (q search) parameter() string {
	if q.filter.Gateway != "" {
		return "gateway=" + q.filter.Gateway
	}
	return "since=" + url.QueryEscape(api.FormatTime(q.filter.Since))
}

func (s *site) readFiltered(q search) row {
	r := row{operation: "Read " + q.name}
	paged := func(read func(ctx context.Context, from uint64, limit int) (records int, next uint64, err error)) cell {
		return ready(func(ctx context.Context) error {
			for got, from := 0, uint64(0); got < q.records; {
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
		err := s.call(ctx, fmt.Sprintf("%s?from=%d&limit=%d&%s", api.PathRecords, from, limit, q.parameter()), nil, &page)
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
	r.cells[commandLine] = ready(s.weir(q.records, slices.Concat([]any{"read"}, q.flags())...))
	return r
}

func (s *site) tailFiltered(q search) row {
	r := row{operation: "Tail through " + q.name}
	r.cells[bareHTTP] = ready(func(ctx context.Context) error {
		body, err := s.open(ctx, api.PathTail+"?"+q.parameter(), nil)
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
		pages, err := s.stubs.TailFiltered(s.authorized(ctx), &weirpb.FilteredTailRequest{Filter: weirpb.FromFilter(q.filter)})
		if err != nil {
			return err
		}
		return receive(pages, q.records)
	})
	for way, c := range s.clients {
		r.cells[way] = ready(func(ctx context.Context) error {
			got := 0
			for page, err := range c.TailFiltered(ctx, 0, q.filter) {
				if got += len(page.Records); err != nil || got >= q.records {
					return err
				}
			}
			return nil
		})
	}
	r.cells[commandLine] = ready(s.weir(q.records, slices.Concat([]any{"tail", "--from", 0}, q.flags())...))
	return r
}
