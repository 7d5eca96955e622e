// Command settlement keeps Lanternpost's balances from the log. It applies each
// transfer exactly once, however often it crashes, because it saves the balances
// and its position together.
//
//	WEIR_TOKEN=$(weir token add settlement) go run ./examples/settlement
//	cat books.json
package main

import (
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
	)
	flag.Parse()
	cfg := client.Config{
		Endpoints: strings.Split(*endpoints, ","),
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
	// A position means something only in the log and the epoch where it was read.
	cfg.LogID, cfg.Epoch = books.LogID, books.Epoch
	weir, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer weir.Close()
	info, err := weir.Identity(ctx)
	if err != nil {
		return err
	}
	books.LogID, books.Epoch = info.LogID, info.Epoch

	records, failed := make(chan api.Record), make(chan error, 1)
	tail := weir.Tail(ctx, books.Position+1)
	go func() {
		for record, err := range tail {
			if err != nil {
				failed <- err
				return
			}
			records <- record
		}
	}()
	for saved, ticks := books.Position, time.Tick(saveEvery); ; {
		select {
		case record := <-records:
			books.apply(record)
		case <-ticks:
			if books.Position == saved {
				continue
			}
			if err := books.save(path); err != nil {
				return err
			}
			saved = books.Position
		case err := <-failed:
			return err
		}
	}
}
