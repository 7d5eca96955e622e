//go:build extras

package kafka

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

const patience = 2 * time.Minute

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitFor fails with the last reason to wait, if that does not become empty.
func waitFor(t testing.TB, reason func() string) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if why := reason(); why == "" {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(why)
		}
	}
}

type site struct {
	*cluster.Cluster
	access
	t    testing.TB
	weir *client.Client
	// There are too few gateways for the last two of eight shards to get any.
	gateways [6]*client.Gateway
	// log has each position's gateway and payload, as a member prints them.
	log     []string
	written int
}

func newSite(t testing.TB, options cluster.Options) *site {
	options.Kafka, options.TLS = true, true
	s := &site{Cluster: clustertest.Start(t, options), t: t}
	trust, _ := s.TLS()
	s.access = access{s.KafkaAddrs(), trust, rand.Text()}
	s.addToken()
	var err error
	s.weir, err = client.New(client.Config{LogID: s.LogID(), Endpoints: s.URLs(), Token: s.token, TLS: trust})
	must(t, err)
	t.Cleanup(func() { s.weir.Close() })
	for i := range s.gateways {
		key := client.GenerateKey()
		key.Gateway = fmt.Sprint("shop-", i)
		must(t, s.AddGateways(t.Context(), []api.NewGateway{{Name: key.Gateway, PublicKey: key.PublicKey()}}))
		s.gateways[i], err = s.weir.Gateway(key)
		must(t, err)
	}
	return s
}

func (s *site) command(c api.Command) {
	s.t.Helper()
	_, err := s.Admin(s.t.Context(), c)
	must(s.t, err)
}

func (s *site) addToken() {
	hash := sha256.Sum256([]byte(s.token))
	s.command(api.Command{AddToken: &api.AddToken{Name: "readers", Role: api.RoleRead, SHA256: hash[:]}})
}

func (s *site) restore(backup string, kept int) (epoch uint64) {
	epoch = clustertest.Restore(s.t, s.Cluster, backup)
	s.weir.AcceptEpoch(epoch)
	s.addToken() // which the restore has dropped
	s.log = s.log[:kept]
	return epoch
}

func (s *site) connect(options ...kgo.Opt) *kgo.Client {
	c, err := s.franz(options...)
	must(s.t, err)
	s.t.Cleanup(c.Close)
	return c
}

// write adds some records from every gateway.
func (s *site) write() {
	for i, gateway := range s.gateways {
		entries := make([]*client.Entry, 20)
		for j := range entries {
			s.written++
			entries[j] = &client.Entry{Payload: fmt.Append(nil, "transfer-", s.written)}
		}
		must(s.t, gateway.Write(s.t.Context(), entries...))
		s.log = append(s.log, make([]string, len(entries))...)
		for _, e := range entries {
			s.log[e.Result.Position-1] = fmt.Sprintf("shop-%d %s", i, e.Payload)
		}
	}
}

// trim deletes the whole log so far.
func (s *site) trim() {
	clustertest.Weir(s.t, s.Cluster, "trim", "--through", fmt.Sprint(len(s.log)), "--yes")
	for i := range s.Size() {
		waitFor(s.t, func() string {
			if status, err := s.Status(s.t.Context(), i); err != nil || status.FirstPosition <= uint64(len(s.log)) {
				return fmt.Sprint("the log starts at ", status.FirstPosition, err)
			}
			return ""
		})
	}
}
