package main

import (
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// load is so many records of one size.
type load struct{ records, bytes int }

func (l load) String() string {
	return fmt.Sprintf("%s of %s", cli.Count(l.records, "record"), cli.Bytes(int64(l.bytes)))
}

// stretch is a load that is in the log.
type stretch struct {
	load
	from uint64
	// sample is one of its writes.
	sample api.ID
}

func (in stretch) first(records int) stretch {
	return stretch{load: load{records, in.bytes}, from: in.from}
}

func (in stretch) whole() search {
	return search{name: in.String(), from: in.from, records: in.records}
}

// rows fills the log, and lists what to time. Whatever adds to the log comes last,
// so that the size of a backup does not depend on the machine's speed.
func (s *site) rows(ctx context.Context, scale float64) ([]row, error) {
	const ordinary = 160
	scaled := func(n int) int { return max(int(float64(n)*scale), 100) }
	many, bulky := load{scaled(100_000), ordinary}, load{scaled(20_000) / 100, api.MaxPayloadBytes}
	small, err := s.fill(ctx, s.key, many)
	if err != nil {
		return nil, err
	}
	searches, err := s.searches(ctx, small)
	if err != nil {
		return nil, err
	}
	large, err := s.fill(ctx, s.key, bulky)
	if err != nil {
		return nil, err
	}
	rows := []row{s.status(), s.lookup(small), s.lookup(large)}
	for _, way := range []func(search) row{s.read, s.tail} {
		for _, in := range []stretch{small.first(100), small, large} {
			rows = append(rows, way(in.whole()))
		}
	}
	rows = append(rows, s.readAsJSON(small), s.consume(ctx, small.first(100)), s.consume(ctx, small))
	held := rareRecords + many.records + bulky.records
	upkeep := s.upkeep(held, (rareRecords+many.records)*many.bytes+bulky.records*bulky.bytes)
	var changes []row
	for _, l := range []load{{1, ordinary}, {1, api.MaxPayloadBytes}, {100, ordinary}, {many.records, 1}, many, {scaled(10_000), 4 << 10}, bulky} {
		changes = append(changes, s.write(l))
	}
	changes = append(changes, s.writeUnderRandomIDs(many), s.writeInOrder(many), s.writeAgain(ctx, many))
	changes = append(changes, s.register(scaled(35_000), ""), s.register(10, " more"), command("List all those gateways", ready(s.weir(2, "gateway", "list"))))
	changes = after(func() error { return s.stopArchiving(ctx) }, changes)
	return slices.Concat(rows, searches, upkeep, s.archive(ctx, small, large, uint64(held)), changes), nil
}

func ready(work job) cell { return func() (job, error) { return work, nil } }

func command(operation string, prepare cell) row {
	return row{operation, [ways]cell{commandLine: prepare}}
}

func (s *site) drill(source ...any) cell {
	folder := s.path("restored")
	restore := s.weir(1, append([]any{"restore", "--drill", folder}, source...)...)
	return func() (job, error) { return restore, os.RemoveAll(folder) }
}

func (s *site) status() row {
	r := row{operation: "Status"}
	r.cells[bareHTTP] = ready(func(ctx context.Context) error { return s.call(ctx, api.PathStatus, nil, new(api.Status)) })
	r.cells[clientHTTP] = ready(func(ctx context.Context) error {
		_, err := s.clients[clientHTTP].Status(ctx)
		return err
	})
	r.cells[commandLine] = ready(s.weir(1, "status"))
	return r
}

func (s *site) upkeep(records, payloadBytes int) []row {
	backup := s.path("backup")
	held := fmt.Sprintf("%s, %s", cli.Count(records, "record"), cli.Bytes(int64(payloadBytes)))
	return []row{
		command("Back up "+held, func() (job, error) { return s.weir(1, "backup", backup), os.RemoveAll(backup) }),
		command("Back up with nothing new", ready(s.weir(1, "backup", backup))),
		command("Verify that backup", ready(s.weir(1, "verify", backup))),
		command("Restore that backup", s.drill(backup)),
		command("Compare the validators", ready(s.weir(1, "verify", "--cluster"))),
	}
}

func (s *site) register(gateways int, remark string) row {
	r, run := row{operation: "Import " + cli.Count(gateways, "gateway") + remark}, 0
	r.cells[commandLine] = func() (job, error) {
		run++
		text := []byte("name,public_key\n")
		for i := range gateways {
			key := base64.StdEncoding.EncodeToString(client.GenerateKey().PublicKey())
			text = fmt.Appendf(text, "shop-%d-%d-%d,%s\n", gateways, run, i, key)
		}
		return s.weir(1, "gateway", "import", s.path("gateways.csv")), os.WriteFile(s.path("gateways.csv"), text, 0o600)
	}
	return r
}
