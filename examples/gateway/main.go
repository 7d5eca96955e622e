// Command gateway is a Lanternpost merchant gateway. It takes transfers from
// tills, keeps them in an outbox on disk, and writes each to Weir exactly once,
// however often it crashes and however long the cluster refuses.
//
//	go run ./examples/gateway -key weir-dev/demo.key
//	curl -X PUT -d '{"from": "ann", "to": "shop-17", "cents": 1250}' http://127.0.0.1:8400/transfers/till3-0001
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"net/http"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// batchSize is the most transfers in memory at once. The rest wait on disk.
const batchSize = 256

func main() {
	var (
		endpoints = flag.String("endpoints", "http://127.0.0.1:7401", "the cluster's URLs, with commas between")
		keyFile   = flag.String("key", "gateway.key", "the gateway's key file")
		epoch     = flag.Uint64("epoch", 1, "the log's epoch when the outbox was last reconciled with it")
		logID     api.LogID
		dir       = flag.String("outbox", "outbox", "the outbox's folder")
		listen    = flag.String("listen", "127.0.0.1:8400", "where tills connect")
	)
	flag.TextVar(&logID, "log-id", logID, "the only log to write to; by default, the one that most endpoints hold")
	flag.Parse()
	log.Fatal(run(client.Config{Endpoints: strings.Split(*endpoints, ","), LogID: logID, Epoch: *epoch}, *keyFile, *dir, *listen))
}

// run has no orderly shutdown, because being killed at any moment is safe.
func run(cfg client.Config, keyFile, dir, listen string) error {
	key, err := client.LoadKey(keyFile)
	if err != nil {
		return err
	}
	weir, err := client.New(cfg)
	if err != nil {
		return err
	}
	gateway, err := weir.Gateway(key)
	if err != nil {
		return err
	}
	box, err := openOutbox(dir)
	if err != nil {
		return err
	}
	failed := make(chan error, 2)
	tills := &http.Server{Addr: listen, Handler: tillHandler(box), ReadTimeout: 10 * time.Second}
	go func() { failed <- tills.ListenAndServe() }()
	go func() { failed <- drain(context.Background(), box, gateway) }()
	return <-failed
}

// drain moves transfers from the outbox to the log.
func drain(ctx context.Context, box *outbox, gateway *client.Gateway) error {
	for {
		batch, err := box.oldest(batchSize)
		if err != nil {
			return err
		}
		entries := make([]*client.Entry, len(batch))
		for i, s := range batch {
			// The stored ID is what makes a resend after a crash harmless.
			entries[i] = &client.Entry{ID: s.ID, Payload: s.Payload}
		}

		// Write waits out refusals and outages, at the pace that the cluster asks for.
		err = gateway.Write(ctx, entries...)
		for i, entry := range entries {
			if entry.Committed() {
				err = errors.Join(err, box.markSent(batch[i]))
			}
		}
		// What is left needs a person: a revoked key, say, or a forced recovery.
		// The transfers stay in the outbox for the next start.
		if err != nil {
			return err
		}
	}
}
