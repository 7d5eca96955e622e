//go:build extras && linux

package names

import (
	"context"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/figure"
)

// Answers take seconds on such a line, and probes wait in its queue or are dropped from it.
func TestAThinLineIsNotTakenForASilentValidator(t *testing.T) {
	s := newSite(t)
	tc := func(command string) { s.run("tc", strings.Fields(command)...) }
	tc("qdisc add dev lo root handle 1: htb")
	defer tc("qdisc del dev lo root")
	s.run("ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500")
	tc("class add dev lo parent 1: classid 1:1 htb rate 1mbit")
	tc("filter add dev lo parent 1: protocol ip u32 match ip dport 7401 0xffff flowid 1:1")
	tc("filter add dev lo parent 1: protocol ip u32 match ip dport 7402 0xffff flowid 1:1")
	for _, queue := range []string{"10", "200"} {
		tc("qdisc replace dev lo parent 1:1 pfifo limit " + queue)
		for i, gateway := range s.directWriters() {
			entries := []*client.Entry{{Payload: make([]byte, api.MaxPayloadBytes)}}
			for range 12 {
				entries = append(entries, &client.Entry{Payload: make([]byte, 32<<10)})
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			err := gateway.Write(ctx, entries...)
			cancel()
			must(t, err)
			figure.RealAtMost(t, "attempts given up over "+[]string{"HTTP", "gRPC"}[i]+", with a queue of "+queue, gateway.Stats().Unknown, 0)
		}
	}
}
