//go:build extras

package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// The test's own program is the worker too.
func TestMain(m *testing.M) {
	if os.Getenv("AS_WORKER") != "" {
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

func waitFor(t *testing.T, what any, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for ", what)
		}
	}
}

// startPostgres listens only on a socket in its own folder.
func startPostgres(t *testing.T) (connection string, db *pgxpool.Pool) {
	dir, err := os.MkdirTemp("", "pg") //nolint:usetesting // a socket's path must be short, and open to another user
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.Command(name, append(args, "-D", filepath.Join(dir, "data"))...)
		if cmd.Dir = dir; os.Getuid() == 0 { // which PostgreSQL refuses
			const nobody = 65534
			must(t, os.Chown(dir, nobody, nobody))
			cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		}
		return cmd
	}
	if output, err := command("initdb", "--no-sync", "--auth=trust", "--username=books").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	server := command("postgres", "-F", "-h", "", "-k", dir)
	must(t, server.Start())
	t.Cleanup(func() {
		must(t, server.Process.Signal(os.Interrupt))
		must(t, server.Wait())
	})
	connection = "user=books dbname=postgres host=" + dir
	waitFor(t, "PostgreSQL", func() bool {
		db, err = openDatabase(t.Context(), connection)
		return err == nil
	})
	t.Cleanup(db.Close)
	return connection, db
}

type site struct {
	*cluster.Cluster
	t        *testing.T
	weir     *client.Client
	gateways []*client.Gateway
	random   *rand.Rand
	database string
	db       *pgxpool.Pool
}

func newSite(t *testing.T) *site {
	s := &site{Cluster: clustertest.Start(t, cluster.Options{}), t: t, random: rand.New(rand.NewPCG(3, 4))}
	s.database, s.db = startPostgres(t)
	var err error
	s.weir, err = client.New(client.Config{LogID: s.LogID(), Endpoints: s.URLs(), Token: s.Token()})
	must(t, err)
	for i := range 6 {
		key := client.GenerateKey()
		key.Gateway = fmt.Sprint("shop-", i)
		must(t, s.AddGateways(t.Context(), []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}))
		gateway, err := s.weir.Gateway(key)
		must(t, err)
		s.gateways = append(s.gateways, gateway)
	}
	_, err = s.Admin(t.Context(), api.Command{AddConsumer: &api.AddConsumer{Name: consumer, Shards: 4, HoldRetention: true}})
	must(t, err)
	return s
}

func (s *site) startWorker(shards string) *exec.Cmd {
	worker := exec.CommandContext(s.t.Context(), os.Args[0],
		"-log-id", s.LogID().String(), "-endpoints", strings.Join(s.URLs(), ","), "-database", s.database, "-shards", shards)
	worker.Env, worker.Stderr = []string{"AS_WORKER=1", "WEIR_TOKEN=" + s.Token()}, s.t.Output()
	must(s.t, worker.Start())
	s.t.Cleanup(func() { _ = worker.Wait() }) // the end of the test's context has killed it
	return worker
}

func (s *site) pay() {
	for _, gateway := range s.gateways {
		entries := []*client.Entry{{Payload: []byte(`{"from": "\u0000", "to": "shop", "cents": 1}`)}}
		for range 40 {
			entries = append(entries, &client.Entry{Payload: fmt.Appendf(nil,
				`{"from": "customer-%d", "to": "shop-%d", "cents": %d}`, s.random.IntN(9), s.random.IntN(3), 1+s.random.IntN(1e9))})
		}
		must(s.t, gateway.Write(s.t.Context(), entries...))
	}
}

// checkBooks waits for every shard to reach the log's end, and compares the balances with the log's.
func (s *site) checkBooks(after string) {
	t, want, end := s.t, map[string]int64{}, api.Page{}
	for end.Next <= end.Last {
		var err error
		end, err = s.weir.Read(t.Context(), client.Query{Cursor: end.Cursor})
		must(t, err)
		for _, record := range end.Records {
			var transfer struct {
				From, To string
				Cents    int64
			}
			if must(t, json.Unmarshal(record.Payload, &transfer)); transfer.From != "\x00" {
				want[transfer.From] -= transfer.Cents
				want[transfer.To] += transfer.Cents
			}
		}
	}
	var progress strings.Builder
	waitFor(t, &progress, func() bool {
		current, cursors := 0, []string{}
		must(t, s.db.QueryRow(t.Context(), `SELECT count(*) FILTER (WHERE cursor LIKE $1), array_agg(cursor ORDER BY shard) FROM shards`,
			fmt.Sprintf("%d.%%.%d.%%", end.Last, end.Epoch)).Scan(&current, &cursors))
		leases, err := s.weir.Consumers(t.Context(), consumer)
		progress.Reset()
		fmt.Fprintf(&progress, "the books to reach %v after %s; they are at %v, with %+v (%v)", end.Cursor, after, cursors, leases, err)
		return current == 4
	})
	rows, err := s.db.Query(t.Context(), `SELECT account, sum(cents)::bigint FROM balances GROUP BY account`)
	must(t, err)
	got, account, cents := map[string]int64{}, "", int64(0)
	_, err = pgx.ForEachRow(rows, []any{&account, &cents}, func() error {
		got[account] = cents
		return nil
	})
	if must(t, err); !maps.Equal(got, want) {
		t.Fatalf("after %s the books have\n%v, and the log\n%v", after, got, want)
	}
}

func TestTheBooksBalanceThroughKillsAPauseAndRestores(t *testing.T) {
	s, backup := newSite(t), filepath.Join(t.TempDir(), "backup")
	first, second := s.startWorker("0,1"), s.startWorker("2,3")
	s.pay()
	s.checkBooks("the start")
	clustertest.Weir(t, s.Cluster, "backup", backup)

	standby := s.startWorker("0,1,2,3")
	leader, err := s.Leader(t.Context())
	must(t, err)
	s.pay()
	clustertest.Kill(t, first)
	must(t, second.Process.Signal(syscall.SIGSTOP))
	s.pay() // which waits in the paused worker's socket
	must(t, s.Kill(leader))
	s.pay()
	s.checkBooks("a kill, a pause and the leader's death")

	must(t, second.Process.Signal(syscall.SIGCONT))
	s.startWorker("0,1")
	s.pay()
	must(t, standby.Process.Signal(syscall.SIGTERM))
	s.pay()
	s.checkBooks("the paused worker woke")

	for _, restore := range []string{"a restore", "a second restore of that backup"} {
		s.weir.AcceptEpoch(clustertest.Restore(t, s.Cluster, backup))
		s.pay()
		s.checkBooks(restore)
	}
}

func TestTheBooksBalanceThroughTwelveKillsOfBusyWorkers(t *testing.T) {
	s := newSite(t)
	cursor := func(shard int) (text string) {
		must(t, s.db.QueryRow(t.Context(), `SELECT coalesce(max(cursor), '') FROM shards WHERE shard = $1`, shard).Scan(&text))
		return text
	}
	for kill := range 12 {
		shard := kill % 4 // in turn, so that their leases run out together
		before, worker := cursor(shard), s.startWorker(fmt.Sprint(shard))
		s.pay()
		waitFor(t, "the worker to get its shard", func() bool { return cursor(shard) != before })
		s.pay()
		clustertest.Kill(t, worker)
	}
	s.startWorker("0,1,2,3")
	s.checkBooks("the kills")
}

func TestAWorkerThatHasFallenBehindTheBooksChangesNothing(t *testing.T) {
	_, db := startPostgres(t)
	page := api.Page{Cursor: api.Cursor{Epoch: 1, Position: 1}, Records: []api.Record{{Position: 1, Payload: []byte(`{"from": "ann", "to": "shop", "cents": 5}`)}}}
	workers := []*books{{db: db}, {db: db}}
	for _, b := range workers {
		_, err := b.cursor(t.Context())
		must(t, err)
	}
	must(t, workers[0].apply(t.Context(), api.Lease{Shards: 4}, page))
	err := workers[1].apply(t.Context(), api.Lease{Shards: 4}, page)
	var cents int
	if must(t, db.QueryRow(t.Context(), `SELECT cents FROM balances WHERE account = 'shop'`).Scan(&cents)); !client.HasReason(err, api.Fenced) || cents != 5 {
		t.Errorf("the second worker got %v, and the shop has %d", err, cents)
	}
	if err := (&books{db: db, shard: 7}).apply(t.Context(), api.Lease{Shards: 8}, page); !client.HasReason(err, api.Rejected) {
		t.Errorf("a worker for another number of shards got %v", err)
	}
}

func TestBalancesDoNotWrap(t *testing.T) {
	_, db := startPostgres(t)
	most, b := []byte(`{"from": "ann", "to": "shop", "cents": 9223372036854775807}`), &books{db: db}
	_, err := b.cursor(t.Context())
	must(t, err)
	for _, last := range []uint64{2, 4} {
		records := []api.Record{{Position: last - 1, Payload: most}, {Position: last, Payload: most}}
		must(t, b.apply(t.Context(), api.Lease{Shards: 1}, api.Page{Cursor: api.Cursor{Epoch: 1, Position: last}, Records: records}))
	}
	var balances string
	must(t, db.QueryRow(t.Context(), `SELECT string_agg(cents::text, ' ' ORDER BY account) FROM balances`).Scan(&balances))
	if balances != "-36893488147419103228 36893488147419103228" {
		t.Errorf("the balances are %s", balances)
	}
}
