//go:build extras

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// The test's own program is the relay too.
func TestMain(m *testing.M) {
	if os.Getenv("AS_RELAY") != "" {
		main()
		return
	}
	os.Exit(clustertest.Main(m))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitFor(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for ", what)
		}
	}
}

func TestEachVerdictIsTheLogsThroughCrashes(t *testing.T) {
	const rounds, deadline = 8, 2 * time.Second
	ctx, dir, weir, database := t.Context(), t.TempDir(), clustertest.Start(t, cluster.Options{}), clustertest.Postgres(t)
	key, keyFile := client.GenerateKey(), filepath.Join(dir, "bank.key")
	key.Gateway = "bank"
	must(t, client.SaveKey(keyFile, key))
	must(t, weir.AddGateways(ctx, []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}))
	_, err := weir.Admin(ctx, api.Command{SetDeadline: &api.SetDeadline{Names: []string{key.Gateway}, MS: uint32(deadline.Milliseconds())}})
	must(t, err)
	db, err := pgxpool.New(ctx, database)
	must(t, err)
	defer db.Close()
	waitFor(t, "PostgreSQL", func() bool { return db.Ping(ctx) == nil })
	_, err = db.Exec(ctx, schema)
	must(t, err)
	count := func(where string) (n int) {
		must(t, db.QueryRow(ctx, "SELECT count(*) FROM payments WHERE "+where).Scan(&n))
		return n
	}
	// A batch's ages run from nothing to past the deadline. The last has an hour to spare, so that some are paid on any host.
	insert := func(name string, step time.Duration) {
		_, err := db.Exec(ctx, `INSERT INTO payments (reference, created, payload) SELECT $1 || '-' || n,
			date_trunc('milliseconds', clock_timestamp()) - n * $2::interval, 'pay' FROM generate_series(1, 300) n`, name, step)
		must(t, err)
	}

	for round := range rounds + 1 {
		relay := exec.CommandContext(ctx, os.Args[0], "-database", database, "-endpoints", strings.Join(weir.URLs(), ","), "-key", keyFile,
			"-log-id", weir.LogID().String(), "-outbox", filepath.Join(dir, fmt.Sprint("outbox-", round/3))) // every third crash loses it
		relay.Env, relay.Stderr = append(os.Environ(), "AS_RELAY=1"), t.Output()
		must(t, relay.Start())
		decided := count("verdict IS NOT NULL")
		if round == rounds {
			insert("last", -time.Hour)
			waitFor(t, "every verdict", func() bool { return count("verdict IS NULL") == 0 })
		} else {
			insert(fmt.Sprint("pay-", round), deadline/200)
			waitFor(t, "a verdict", func() bool { return count("verdict IS NOT NULL") > decided })
		}
		if round%3 == 1 {
			leader, err := weir.Leader(ctx)
			must(t, err)
			must(t, weir.Kill(leader))
			must(t, weir.Restart(leader))
		}
		must(t, relay.Process.Kill())
		_ = relay.Wait() // which reports the kill
	}

	reader, err := client.New(client.Config{LogID: weir.LogID(), Endpoints: weir.URLs(), Token: weir.Token()})
	must(t, err)
	defer reader.Close()
	paid := map[api.ID]uint64{}
	for page := (api.Page{Next: 1, Last: 1}); page.Next <= page.Last; {
		waitFor(t, "a page", func() bool {
			next, err := reader.Read(ctx, client.Query{From: page.Next})
			if err == nil {
				page = next
			}
			return err == nil
		})
		for _, r := range page.Records {
			paid[r.ID] = r.Position
		}
	}
	var (
		reference, verdict string
		created            time.Time
		position           uint64
	)
	rows, _ := db.Query(ctx, "SELECT reference, created, verdict, coalesce(position, 0) FROM payments")
	_, err = pgx.ForEachRow(rows, []any{&reference, &created, &verdict, &position}, func() error {
		id, err := client.DeriveID(reference, created)
		if want := map[bool]string{true: "committed", false: "expired"}[paid[id] != 0]; verdict != want || position != paid[id] {
			t.Errorf("%s is %s at %d, and the log has it at %d", reference, verdict, position, paid[id])
		}
		return err
	})
	must(t, err)
	if yes, no := count("verdict = 'committed'"), count("verdict = 'expired'"); yes != len(paid) || yes == 0 || no == 0 {
		t.Errorf("%d are committed and %d expired, and the log has %d records", yes, no, len(paid))
	}
}
