package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// A second gateway writes a few records.
const rareGateway, rareRecords = "cafe", 100

// searches adds the records of a rare gateway, and lists the reads by time and by gateway.
func (s *site) searches(ctx context.Context, many stretch) ([]row, error) {
	key := client.GenerateKey()
	key.Gateway = rareGateway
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
		{fmt.Sprintf("%s from a time", few), 0, api.Filter{Since: middle.Time.Time}, few.records},
		{fmt.Sprintf("%s from a time", many), 0, api.Filter{Since: middle.Time.Add(-time.Hour)}, many.records},
		{fmt.Sprintf("a gateway's %s, after %s", few, cli.Count(many.records, "other")), 0, api.Filter{Gateway: key.Gateway}, few.records},
		{fmt.Sprintf("a gateway's %s", many), 0, api.Filter{Gateway: s.key.Gateway}, many.records},
	}
	var rows []row
	for _, way := range []func(search) row{s.read, s.tail} {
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
