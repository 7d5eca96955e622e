// Command settlement keeps Lanternpost's balances in PostgreSQL. It applies each transfer
// exactly once, through crashes, pauses and restores of the log, because each transaction
// stores its shard's cursor too. Run several copies: one holds a shard, and the others stand by.
// A transfer is paid only if its gateway has a mandate for the account, and the account has the funds.
//
//	weir consumer add settlement --hold-retention
//	export WEIR_TOKEN=$(weir token add settlement) PGDATABASE=books
//	go run -C examples/settlement . -log-id LOG_ID -shards 0,1,2,3
//	psql -c "INSERT INTO accounts VALUES ('ann', 5000), ('shop-17', 0); INSERT INTO mandates VALUES ('ann', 'demo')"
//	psql -c 'TABLE accounts' -c 'TABLE transfers'
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

const consumer = "settlement"

func main() {
	var (
		endpoints = flag.String("endpoints", "http://127.0.0.1:7401", "the cluster's URLs, with commas between")
		database  = flag.String("database", "", "PostgreSQL's connection string, unless the PG variables give it")
		shards    []uint32
		logID     api.LogID
	)
	flag.TextVar(&logID, "log-id", logID, "the only log to read, as weir status shows it")
	flag.Func("shards", "the shards to work for, with commas between (default all)", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			shard, err := strconv.ParseUint(text, 10, 32)
			if err != nil {
				return err
			}
			shards = append(shards, uint32(shard))
		}
		return nil
	})
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, client.Config{Endpoints: strings.Split(*endpoints, ","), LogID: logID, Token: os.Getenv("WEIR_TOKEN")}, *database, shards)
	if stop(); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func run(ctx context.Context, cfg client.Config, database string, shards []uint32) error {
	weir, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer weir.Close()
	db, err := openDatabase(ctx, database)
	if err != nil {
		return err
	}
	defer db.Close()
	if shards == nil {
		found, err := weir.Consumers(ctx, consumer)
		if err != nil {
			return err
		}
		for shard := range found[0].Shards {
			shards = append(shards, shard)
		}
	}
	workers, ctx := errgroup.WithContext(ctx)
	for _, shard := range shards {
		workers.Go(func() error { return fmt.Errorf("shard %d: %w", shard, work(ctx, weir, &books{db: db, shard: shard})) })
	}
	return workers.Wait()
}

func openDatabase(ctx context.Context, database string) (*pgxpool.Pool, error) {
	cfg, err := pgxpool.ParseConfig(database)
	if err != nil {
		return nil, err
	}
	// A worker that is paused inside a transaction must not keep its standby from the shard's row.
	cfg.ConnConfig.RuntimeParams["idle_in_transaction_session_timeout"] = api.LeaseTime.String()
	db, err := pgxpool.NewWithConfig(ctx, cfg)
	if err == nil {
		_, err = db.Exec(ctx, schema)
	}
	return db, err
}

// work outlasts the database's failures, after which the stored cursor says what has committed.
func work(ctx context.Context, weir *client.Client, b *books) error {
	for {
		err := weir.Consume(ctx, client.Worker{Consumer: consumer, Shard: b.shard, Cursor: b.cursor, Apply: b.apply, Undo: b.undo})
		if ctx.Err() != nil {
			return ctx.Err()
		} else if api.ReasonOf(err) != "" || errors.Is(err, client.ErrWrongLog) || errors.Is(err, client.ErrNoLogID) {
			return err
		}
		log.Printf("shard %d: %v", b.shard, err)
		time.Sleep(time.Second)
	}
}
