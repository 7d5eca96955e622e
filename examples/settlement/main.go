// Command settlement keeps Lanternpost's balances from the log. It applies each
// transfer exactly once, however often it crashes, because it saves the balances
// and its cursor together.
//
//	WEIR_TOKEN=$(weir token add settlement) go run ./examples/settlement -log-id LOG_ID
//	cat books.json
package main

import (
	"cmp"
	"context"
	"flag"
	"log"
	"os"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func main() {
	var (
		endpoints = flag.String("endpoints", "http://127.0.0.1:7401", "the cluster's URLs, with commas between")
		path      = flag.String("books", "books.json", "the file that holds the balances")
		saveEvery = flag.Duration("save-every", time.Second, "how often to save; a crash only means reading that much again")
		logID     api.LogID
	)
	flag.TextVar(&logID, "log-id", logID, "the only log to read, as weir status shows it")
	flag.Parse()
	cfg := client.Config{
		Endpoints: strings.Split(*endpoints, ","),
		LogID:     logID,
		Token:     os.Getenv("WEIR_TOKEN"),
		OnFailure: func(err error) { log.Print("trying another validator: ", err) },
	}
	log.Fatal(run(context.Background(), cfg, *path, *saveEvery))
}

func run(ctx context.Context, cfg client.Config, path string, saveEvery time.Duration) error {
	books, err := loadBooks(path)
	if err != nil {
		return err
	}
	cfg.LogID = cmp.Or(cfg.LogID, books.Cursor.Log)
	weir, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer weir.Close()

	records, failed := make(chan api.Record), make(chan error, 1)
	query := client.Query{Cursor: books.Cursor}
	if books.Cursor.IsZero() {
		query.From = 1 // balances need every record, so a trimmed start must be an error
	}
	go func() {
		// If a restore has undone a record in the books, this ends in a *client.EpochError.
		for page, err := range weir.Follow(ctx, query) {
			if err != nil {
				failed <- err
				return
			}
			for _, record := range page.Records {
				records <- record
			}
		}
	}()
	for saved, ticks := books.Cursor, time.Tick(saveEvery); ; {
		select {
		case record := <-records:
			books.apply(record)
		case <-ticks:
			if books.Cursor == saved {
				continue
			}
			if err := books.save(path); err != nil {
				return err
			}
			saved = books.Cursor
		case err := <-failed:
			return err
		}
	}
}
