//go:build extras

package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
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

func startPostgres(t *testing.T) (connection string, db *pgxpool.Pool) {
	connection = clustertest.Postgres(t)
	var err error
	waitFor(t, "PostgreSQL", func() bool {
		db, err = openDatabase(t.Context(), connection)
		return err == nil
	})
	t.Cleanup(db.Close)
	return connection, db
}

func open(t *testing.T, db *pgxpool.Pool, account string, cents int64) {
	_, err := db.Exec(t.Context(), `INSERT INTO accounts VALUES ($1, $2)`, account, cents)
	must(t, err)
}

func mandate(t *testing.T, db *pgxpool.Pool, account, gateway string) {
	_, err := db.Exec(t.Context(), `INSERT INTO mandates VALUES ($1, $2)`, account, gateway)
	must(t, err)
}

func expectText(t *testing.T, db *pgxpool.Pool, query, want string) {
	t.Helper()
	var got string
	if must(t, db.QueryRow(t.Context(), query).Scan(&got)); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

const (
	balances = `SELECT string_agg(cents::text, ' ' ORDER BY name) FROM accounts`
	outcomes = `SELECT string_agg(outcome, ', ' ORDER BY position, shard) FROM transfers`
)

// A site's accounts open with the most that one transfer takes, so funds often run out.
const accounts, opening = 9, 1e9

func hasMandate(account, gateway int) bool { return (account+gateway)%4 != 0 }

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
	for i := range accounts {
		open(t, s.db, fmt.Sprint("customer-", i), opening)
		for g := range s.gateways {
			if hasMandate(i, g) {
				mandate(t, s.db, fmt.Sprint("customer-", i), fmt.Sprint("shop-", g))
			}
		}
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
				`{"from": "customer-%d", "to": "customer-%d", "cents": %d}`, s.random.IntN(accounts), s.random.IntN(accounts+1), 1+s.random.IntN(opening))})
		}
		must(s.t, gateway.Write(s.t.Context(), entries...))
	}
}

// checkBooks waits for every shard to reach the log's end, and compares the balances with those of one pass over the log.
func (s *site) checkBooks(after string) {
	t, want, end := s.t, map[string]int64{}, api.Page{}
	allowed, transfers := map[[2]string]bool{}, 0
	for i := range accounts {
		want[fmt.Sprint("customer-", i)] = opening
		for g := range s.gateways {
			allowed[[2]string{fmt.Sprint("customer-", i), fmt.Sprint("shop-", g)}] = hasMandate(i, g)
		}
	}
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
				transfers++
			}
			if _, exists := want[transfer.To]; exists && allowed[[2]string{transfer.From, record.Gateway}] && want[transfer.From] >= transfer.Cents {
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
	waitFor(t, "every transfer to be judged", func() (judged bool) {
		must(t, s.db.QueryRow(t.Context(), `SELECT bool_and(outcome <> 'waiting') FROM transfers`).Scan(&judged))
		return judged
	})
	expectText(t, s.db, `SELECT count(*)::text FROM transfers`, fmt.Sprint(transfers))
	rows, err := s.db.Query(t.Context(), `SELECT name, cents::bigint FROM accounts`)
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

func payment(position uint64, gateway, from, to string, cents int64) api.Record {
	return api.Record{Position: position, Gateway: gateway, Payload: fmt.Appendf(nil, `{"from": %q, "to": %q, "cents": %d}`, from, to, cents)}
}

func pageOf(epoch, last uint64, records ...api.Record) api.Page {
	return api.Page{Cursor: api.Cursor{Epoch: epoch, Position: last}, Records: records}
}

// annAndBob opens two accounts with so much each, which the gateways "till" and "web" may debit in that order.
func annAndBob(t *testing.T, cents int64) *pgxpool.Pool {
	_, db := startPostgres(t)
	for account, gateway := range map[string]string{"ann": "till", "bob": "web"} {
		open(t, db, account, cents)
		mandate(t, db, account, gateway)
	}
	return db
}

func booksOf(t *testing.T, db *pgxpool.Pool, shard uint32) *books {
	b := &books{db: db, shard: shard}
	_, err := b.cursor(t.Context())
	must(t, err)
	return b
}

func TestOnlyAGatewayWithAMandateSpendsOnlyWhatIsThere(t *testing.T) {
	db, lease := annAndBob(t, 10), api.Lease{Shards: 2}
	till, web := booksOf(t, db, 0), booksOf(t, db, 1)
	must(t, web.apply(t.Context(), lease, pageOf(1, 6, payment(1, "web", "ann", "bob", 1), payment(2, "web", "bob", "ann", 11), payment(6, "web", "bob", "ann", 20))))
	expectText(t, db, outcomes, "waiting, waiting, waiting")
	must(t, till.apply(t.Context(), lease, pageOf(1, 6, payment(3, "till", "ann", "eve", 1), payment(4, "till", "ann", "bob", 10), payment(5, "till", "ann", "bob", 1))))
	expectText(t, db, outcomes, "no mandate, no funds, no such creditor, paid, no funds, paid")
	expectText(t, db, balances, "20 0")
}

func TestNobodySpendsWhatARestoreHasUndone(t *testing.T) {
	db, lease := annAndBob(t, 10), api.Lease{Shards: 2}
	till, web := booksOf(t, db, 0), booksOf(t, db, 1)
	must(t, till.apply(t.Context(), lease, pageOf(1, 3, payment(1, "till", "ann", "bob", 10))))
	must(t, web.apply(t.Context(), lease, pageOf(1, 3, payment(3, "web", "bob", "ann", 15))))
	expectText(t, db, balances, "15 5")

	must(t, web.undo(t.Context(), api.Cursor{Epoch: 2}))
	must(t, web.apply(t.Context(), lease, pageOf(2, 2, payment(2, "web", "bob", "ann", 20))))
	expectText(t, db, balances, "10 10")
	must(t, till.undo(t.Context(), api.Cursor{Epoch: 2}))
	must(t, till.apply(t.Context(), lease, pageOf(2, 2)))
	expectText(t, db, outcomes, "no funds")
}

func TestAWorkerThatHasFallenBehindTheBooksChangesNothing(t *testing.T) {
	db, page := annAndBob(t, 10), pageOf(1, 1, payment(1, "till", "ann", "bob", 5))
	first, second := booksOf(t, db, 0), booksOf(t, db, 0)
	must(t, first.apply(t.Context(), api.Lease{Shards: 1}, page))
	if err := second.apply(t.Context(), api.Lease{Shards: 1}, page); !client.HasReason(err, api.Fenced) {
		t.Errorf("the second worker got %v", err)
	}
	expectText(t, db, balances, "5 15")
	if err := (&books{db: db, shard: 7}).apply(t.Context(), api.Lease{Shards: 8}, page); !client.HasReason(err, api.Rejected) {
		t.Errorf("a worker for another number of shards got %v", err)
	}
}

func TestBalancesDoNotWrap(t *testing.T) {
	db := annAndBob(t, math.MaxInt64)
	must(t, booksOf(t, db, 0).apply(t.Context(), api.Lease{Shards: 1}, pageOf(1, 1, payment(1, "till", "ann", "bob", math.MaxInt64))))
	expectText(t, db, balances, "0 18446744073709551614")
}
