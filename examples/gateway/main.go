// Command gateway is a Lanternpost merchant gateway. It takes transfers from
// tills and checks them. Package outbox then writes each to Weir exactly once,
// however often the gateway crashes and however long the cluster refuses.
//
//	weir outbox init --dir outbox
//	go run ./examples/gateway -key weir-dev/demo.key -log-id LOG_ID
//	curl -X PUT --oauth2-bearer "$(cat outbox/token)" -d '{"from": "ann", "to": "shop-17", "cents": 1250, "created": "2027-01-31T09:30:00Z"}' http://127.0.0.1:8400/transfers/till3-0001
package main

import (
	"errors"
	"flag"
	"log"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/outboxhttp"
)

func main() {
	var (
		endpoints = flag.String("endpoints", "http://127.0.0.1:7401", "the cluster's URLs, with commas between")
		keyFile   = flag.String("key", "gateway.key", "the gateway's key file")
		logID     api.LogID
		dir       = flag.String("outbox", "outbox", "the outbox's folder, which weir outbox init has made")
		listen    = flag.String("listen", "127.0.0.1:8400", "where tills connect")
	)
	flag.TextVar(&logID, "log-id", logID, "the only log to write to, as weir status shows it")
	flag.Parse()
	log.Fatal(run(client.Config{Endpoints: strings.Split(*endpoints, ","), LogID: logID}, *keyFile, *dir, *listen))
}

// run has no orderly shutdown, because being killed at any moment is safe.
func run(cfg client.Config, keyFile, dir, listen string) error {
	key, err := client.LoadKey(keyFile)
	if err != nil {
		return err
	}
	box, err := outbox.Open(outbox.Config{Dir: dir, Cluster: cfg, Key: key})
	if err != nil {
		return err
	}
	// Every user of this machine can reach loopback, and so can any page in a browser here.
	token, err := outboxhttp.LoadToken(filepath.Join(dir, "token"))
	if err != nil {
		return errors.Join(err, box.Close())
	}
	tills := &http.Server{Addr: listen, Handler: outboxhttp.RequireToken(token, tillHandler(box)), ReadTimeout: 10 * time.Second}
	go func() {
		<-box.Done() // its disk has failed
		_ = tills.Close()
	}()
	return errors.Join(tills.ListenAndServe(), box.Close())
}
