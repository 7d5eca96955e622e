// Command instant takes instant payments from a PostgreSQL table, and records each one's verdict there.
// It may be killed at any moment. If its outbox is lost too, it goes on with an empty one.
//
//	weir gateway deadline demo 10s
//	go run . -database postgres://localhost/bank -key weir-dev/demo.key -log-id LOG_ID
//	psql bank -c "INSERT INTO payments (reference, payload) VALUES ('pay-1', 'ann pays bob 12.50')"
package main

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"log"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/outbox"
)

//go:embed schema.sql
var schema string

const (
	pollEvery = 20 * time.Millisecond
	// mostOpen bounds the payments that wait for their verdicts.
	mostOpen = 10_000
)

func main() {
	var (
		database  = flag.String("database", "", "PostgreSQL's connection string")
		endpoints = flag.String("endpoints", "http://127.0.0.1:7401", "the cluster's URLs, with commas between")
		keyFile   = flag.String("key", "gateway.key", "the key file of a gateway that has a deadline")
		dir       = flag.String("outbox", "outbox", "the outbox's folder")
		logID     api.LogID
	)
	flag.TextVar(&logID, "log-id", logID, "the only log to write to, as weir status shows it")
	flag.Parse()
	log.Fatal(run(context.Background(), *database, client.Config{Endpoints: strings.Split(*endpoints, ","), LogID: logID}, *keyFile, *dir))
}

func run(ctx context.Context, database string, cluster client.Config, keyFile, dir string) error {
	key, err := client.LoadKey(keyFile)
	if err != nil {
		return err
	}
	db, err := pgxpool.New(ctx, database)
	if err != nil {
		return err
	}
	if _, err := db.Exec(ctx, schema); err != nil {
		return err
	}
	box, err := outbox.Open(outbox.Config{Dir: dir, Init: true, Cluster: cluster, Key: key})
	if err != nil {
		return err
	}
	open, ended, poll := map[string]bool{}, make(chan string), time.NewTicker(pollEvery)
	for {
		select {
		case <-box.Done():
			return box.Close()
		case reference := <-ended:
			delete(open, reference)
		case <-poll.C:
			payments, err := undecided(ctx, db, open)
			if err != nil {
				log.Print("reading the payments: ", err)
			}
			for _, payment := range payments {
				open[payment.Reference] = true
				go func() {
					if err := decide(ctx, db, box, payment); err != nil { // a later poll finds it again
						log.Printf("payment %q has no verdict yet: %v", payment.Reference, err)
						time.Sleep(time.Second)
					}
					ended <- payment.Reference
				}()
			}
		}
	}
}

func undecided(ctx context.Context, db *pgxpool.Pool, open map[string]bool) ([]outbox.Item, error) {
	skipped := make([]string, 0, len(open))
	for reference := range open {
		skipped = append(skipped, reference)
	}
	rows, _ := db.Query(ctx, // CollectRows returns its error
		"SELECT reference, created, payload FROM payments WHERE verdict IS NULL AND reference <> ALL($1) ORDER BY created DESC LIMIT $2", skipped, mostOpen-len(open))
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (item outbox.Item, err error) {
		err = row.Scan(&item.Reference, &item.Created, &item.Payload)
		return item, err
	})
}

// decide may be repeated, since the reference and the time name the payment at any outbox.
func decide(ctx context.Context, db *pgxpool.Pool, box *outbox.Outbox, payment outbox.Item) error {
	transfer, err := box.Put(payment.Name, payment.Payload)
	if err == nil && transfer.State.Pending() {
		transfer, err = box.Await(ctx, payment)
	}
	verdict := string(transfer.State)
	switch reason := api.ReasonOf(err); {
	case reason == api.Expired, reason == outbox.WasCancelled, reason == api.TooOld, reason == api.Conflict, reason == api.Malformed, reason == api.TooLarge:
		verdict = string(reason)
	case err != nil:
		return err
	case transfer.State == outbox.Lost:
		return errors.New("the outbox has lost it")
	}
	_, err = db.Exec(ctx, "UPDATE payments SET verdict = $2, position = nullif($3::bigint, 0), epoch = nullif($4::bigint, 0) WHERE reference = $1 AND verdict IS NULL",
		payment.Reference, verdict, transfer.Position, transfer.Epoch)
	return err
}
