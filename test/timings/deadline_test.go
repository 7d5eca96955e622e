//go:build extras

package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/outbox"
)

const (
	bankDeadline = 10 * time.Second
	// The share is measured for gauging, once the rush has lasted as long. The bank then offers so many times that, for offering.
	gauging, offering, times = 5 * time.Second, 30 * time.Second, 7
)

// BenchmarkABankOffersSevenTimesItsShare pays through an outbox, with a deadline:
//
//	go test -tags extras ./test/timings -run '^$' -bench ABank -benchtime 1x
func BenchmarkABankOffersSevenTimesItsShare(b *testing.B) {
	for _, others := range []int{5, 40, 400} {
		b.Run(fmt.Sprint(others, " others"), func(b *testing.B) { bankInARush(b, others) })
	}
}

func mustSucceed(b *testing.B, err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func randomPayload() []byte {
	var random []byte
	for range 6 {
		random = append(random, client.GenerateKey().PublicKey()...)
	}
	return random
}

// bankInARush has the others send all that they may, so each commits at the share.
func bankInARush(b *testing.B, others int) {
	weir := clustertest.Start(b, cluster.Options{Lab: true, Disk: cluster.Disk{Sync: 2 * time.Millisecond, MiBPerSecond: 0.5}})
	cfg := client.Config{LogID: weir.LogID(), Endpoints: weir.URLs(), Token: weir.Token()}
	c, err := client.New(cfg)
	mustSucceed(b, err)
	defer c.Close()
	keys, added := make([]client.Key, others+1), make([]api.NewGateway, others+1)
	for i := range keys {
		keys[i] = client.GenerateKey()
		keys[i].Gateway = fmt.Sprint("bank-", i)
		added[i] = api.NewGateway{Name: keys[i].Gateway, PublicKey: keys[i].PublicKey()}
	}
	mustSucceed(b, weir.AddGateways(b.Context(), added))
	_, err = weir.Admin(b.Context(), api.Command{SetDeadline: &api.SetDeadline{Names: []string{keys[0].Gateway}, MS: uint32(bankDeadline.Milliseconds())}})
	mustSucceed(b, err)
	box, err := outbox.Open(outbox.Config{Dir: b.TempDir(), Init: true, Cluster: cfg, Key: keys[0]})
	mustSucceed(b, err)
	defer box.Close()

	var (
		commits atomic.Int64
		senders sync.WaitGroup
	)
	rushing, stop := context.WithCancel(b.Context())
	defer senders.Wait()
	defer stop()
	for _, key := range keys[1:] {
		gateway, err := c.Gateway(key)
		mustSucceed(b, err)
		senders.Go(func() {
			for rushing.Err() == nil {
				entries := make([]*client.Entry, 200_000/others)
				for i := range entries {
					entries[i] = &client.Entry{Payload: randomPayload(), OnCommit: func(*client.Entry) { commits.Add(1) }}
				}
				_ = gateway.Write(rushing, entries...) // it fails only when the rush ends
			}
		})
	}
	share := func(during func()) float64 {
		before, began := commits.Load(), time.Now()
		during()
		return float64(commits.Load()-before) / float64(others) / time.Since(began).Seconds()
	}
	time.Sleep(gauging)
	gap := time.Duration(float64(time.Second) / times / share(func() { time.Sleep(gauging) }))

	var (
		callers sync.WaitGroup
		inTime  atomic.Int64
	)
	ends, waits := make([]outbox.Transfer, offering/gap), make([]time.Duration, offering/gap)
	began := time.Now()
	perSecond := share(func() {
		for i := range ends {
			pause.For(rushing, time.Until(began.Add(time.Duration(i)*gap)))
			callers.Go(func() {
				name := outbox.Name{Reference: fmt.Sprint("pay-", i), Created: time.Now().Truncate(time.Millisecond)}
				_, _ = box.Put(name, randomPayload()) // Wait tells of any failure
				end, err := box.Wait(b.Context(), name)
				if ends[i], waits[i] = end, time.Since(name.Created); err != nil {
					b.Error(err)
				} else if end.State == outbox.Committed && time.Since(began) < offering {
					inTime.Add(1)
				}
			})
		}
	})
	callers.Wait()
	stop()

	logged := map[api.ID]uint64{}
	for page := (api.Page{Next: 1, Last: 1}); page.Next <= page.Last; {
		page, err = c.Read(b.Context(), client.Query{From: page.Next})
		mustSucceed(b, err)
		for _, r := range page.Records {
			logged[r.ID] = r.Position
		}
	}
	var paid []time.Duration
	for i, end := range ends {
		if end.Position != logged[end.ID] || (end.State == outbox.Expired) != (end.Position == 0) {
			b.Fatalf("the log has %+v at %d", end, logged[end.ID])
		} else if end.State == outbox.Committed {
			paid = append(paid, waits[i])
		}
	}
	slices.Sort(waits)
	slices.Sort(paid)
	b.ReportMetric(perSecond, "share/s")
	b.ReportMetric(float64(inTime.Load())/offering.Seconds()/perSecond, "shares-paid")
	b.ReportMetric(paid[len(paid)/2].Seconds(), "s-to-pay-p50")
	b.ReportMetric(waits[len(waits)*999/1000].Seconds(), "s-to-verdict-p99.9")
}
