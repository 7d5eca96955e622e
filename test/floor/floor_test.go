//go:build linux

package main

import (
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"
)

// The links deliver in a seeded order, and only so many disks ever sync.
func TestABatchCommitsOnceAMajorityHasSyncedIt(t *testing.T) {
	const batches = 20
	for _, mode := range modes {
		for disks, want := range map[int]uint32{majority - 1: 0, majority: batches} {
			var all [machines]machine
			var links [machines][machines][]message
			var finished [machines]uint32
			var unsynced [machines][]message
			for i := range all {
				all[i] = machine{
					me: i, mode: mode, held: map[batch]bool{},
					post:   func(to int, m message) { links[i][to] = append(links[i][to], m) },
					store:  func(m message) { unsynced[i] = append(unsynced[i], m) },
					finish: func(count uint32) { finished[i] = max(finished[i], count) },
				}
			}
			for i := range machines * batches {
				all[i%machines].offer(uint32(i / machines))
			}
			random := rand.New(rand.NewPCG(1, uint64(disks)))
			for range 200_000 {
				from, to := random.IntN(machines), random.IntN(machines)
				if link := links[from][to]; len(link) > 0 {
					links[from][to] = link[1:]
					all[to].handle(from, link[0])
				} else if bodies := unsynced[to]; len(bodies) > 0 && to >= machines-disks {
					unsynced[to] = nil
					all[to].onSync(bodies)
				}
			}
			for i, count := range finished {
				if count != want {
					t.Errorf("%s with %d disks: machine %d had %d batches committed, want %d", mode, disks, i, count, want)
				}
			}
		}
	}
}

func TestNineProbesGiveOneLine(t *testing.T) {
	o := options{Mode: tree, MB: 1, StartAt: time.Now().Add(2 * time.Second), Length: warmUp + time.Second/2, dir: t.TempDir()}
	var listeners []net.Listener
	for range machines {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners, o.addresses = append(listeners, listener), append(o.addresses, listener.Addr().String())
	}
	results := make([]result, machines)
	var probes sync.WaitGroup
	for i := range machines {
		own := o
		own.ID = i
		probes.Go(func() {
			r, err := probe(own, listeners[i])
			if err != nil {
				t.Error(err)
				return
			}
			results[i] = *r
		})
	}
	probes.Wait()
	if line, err := merge(results); err != nil || !strings.HasPrefix(line, "tree at 1 MB/s: p50 ") {
		t.Errorf("got %q, %v", line, err)
	}
	if first := results[0]; first.Unfinished == len(first.WaitsMS) {
		t.Error("none of the leader's batches committed")
	}
	results[3].Options.Mode = origin
	if _, err := merge(results); err == nil {
		t.Error("the result of another run was merged")
	}
}
