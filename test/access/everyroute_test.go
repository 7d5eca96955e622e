//go:build extras

package access

import (
	"bytes"
	"context"
	"encoding/base64"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
)

const (
	shop, rival, consumer = "shop", "rival-of-shop", "settlement"
	// eachWrites is enough that a token's tail gets stored batches.
	eachWrites = 1500
)

// market is a log in which two gateways' records lie side by side. The shop has only its key.
type market struct {
	*cluster.Cluster
	key client.Key
	// pass is the shop's, and relabelled is the same under the rival's name.
	pass, relabelled string
	// theirs is one of the rival's records, whose IDs hold no time, unlike the shop's.
	theirs api.Record
	last   uint64
}

// door is one process that a gateway can reach.
type door struct {
	url, grpc string
	isEdge    bool
}

// The routes and methods come from the descriptions of the API, so one that is added there is tried here, or fails the test.
func TestAGatewaysKeyGetsNothingOfAnothersAnywhere(t *testing.T) {
	m := openMarket(t)
	doors := map[string]door{"voter": {url: m.URL(0), grpc: m.GRPCAddrs()[0]}, "replica": {url: m.URL(1), grpc: m.GRPCAddrs()[1]}, "edge": m.startEdge(t)}
	for name, d := range doors {
		m.await(t, d)
		t.Run(name+" HTTP", func(t *testing.T) { m.tryRoutes(t, d) })
		t.Run(name+" gRPC", func(t *testing.T) { m.tryMethods(t, d) })
	}
	t.Run("Kafka", m.tryKafka)
	if status, err := m.Status(t.Context(), 0); err != nil || status.LastPosition != m.last {
		t.Errorf("the log ended at %d, and now at %d: %v", m.last, status.LastPosition, err)
	}
}

func openMarket(t *testing.T) *market {
	m, ctx := &market{Cluster: clustertest.Start(t, cluster.Options{Validators: 1, GRPC: true, Kafka: true})}, t.Context()
	weir, err := client.New(client.Config{LogID: m.LogID(), Endpoints: m.URLs(), Token: m.Token(), Timeout: time.Minute})
	check(t, err)
	defer weir.Close()
	var gateways []*client.Gateway
	for _, name := range []string{rival, shop} {
		m.key = client.GenerateKey()
		m.key.Gateway = name
		check(t, m.AddGateways(ctx, []api.NewGateway{{Name: name, PublicKey: m.key.PublicKey()}}))
		gateway, err := weir.Gateway(m.key)
		check(t, err)
		gateways = append(gateways, gateway)
	}
	_, err = m.Admin(ctx, api.Command{AddConsumer: &api.AddConsumer{Name: consumer}})
	check(t, err)

	written := make(chan error)
	for i, name := range []string{rival, shop} {
		entries := make([]*client.Entry, eachWrites)
		for n := range entries {
			entries[n] = &client.Entry{ID: client.NewID(), NeverSent: true, Payload: []byte("a payment to " + name)}
			if name == rival {
				entries[n].ID[6] = 0x40
			}
		}
		go func() { written <- gateways[i].Write(ctx, entries...) }() // together, so that they share batches
	}
	check(t, <-written)
	check(t, <-written)
	page, err := weir.Read(ctx, client.Query{Filter: api.Filter{Gateway: rival}})
	check(t, err)
	m.theirs, m.last = page.Records[0], page.Last

	_, err = m.AddValidator(ctx, true)
	check(t, err)
	m.pass = m.key.Pass(m.LogID(), time.Now().Add(api.PassLife/2))
	m.relabelled = strings.TrimSuffix(m.pass, shop) + rival
	return m
}

func (m *market) startEdge(t *testing.T) door {
	var reserved ports.Set
	t.Cleanup(reserved.Release)
	reserve := func() string {
		number, err := reserved.Reserve(0)
		check(t, err)
		return ports.Address(number)
	}
	web, rpc := reserve(), reserve()
	edge := exec.CommandContext(t.Context(), clustertest.Binary(t), "edge", "--profile", m.ProfilePath(), "--listen", web, "--listen-grpc", rpc)
	edge.Stderr = t.Output()
	check(t, edge.Start())
	t.Cleanup(func() { _ = edge.Wait() }) // the end of the test's context has killed it
	return door{"http://" + web, rpc, true}
}

// await returns once the door serves the whole log.
func (m *market) await(t *testing.T, d door) {
	at, err := endpoint.New([]string{d.url}, endpoint.Options{Token: m.pass})
	check(t, err)
	defer at[0].Close()
	persist(t, func(ctx context.Context) error {
		_, err := at[0].Call(ctx, api.PathRecords, nil, new(api.Page))
		return err
	})
}

func persist(t *testing.T, attempt func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for err := attempt(ctx); err != nil; err = attempt(ctx) {
		if ctx.Err() != nil {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// isPassing reports whether an answer says only that the server cannot judge the request yet.
func isPassing(reason api.Reason) bool {
	return slices.Contains([]api.Reason{api.CatchingUp, api.NoLeader, api.TimedOut, api.LookupsBusy, api.OverCapacity, api.OverShare}, reason)
}

// showsRival reports whether an answer has the rival's name, or a part of its record, in any of the API's encodings.
func (m *market) showsRival(answer []byte) bool {
	encode := base64.StdEncoding.EncodeToString
	traces := []string{rival, encode(m.theirs.Payload), string(m.theirs.Signature), encode(m.theirs.Signature), string(m.theirs.ID[:]), m.theirs.ID.String()}
	return slices.ContainsFunc(traces, func(trace string) bool { return bytes.Contains(answer, []byte(trace)) })
}

// These are signed with the shop's key, in the name of any gateway, about the rival's record.

func (m *market) sign(message []byte) []byte {
	signature := api.NewSigner(api.Ed25519, m.key.Secret).Sign(message)
	return signature[:]
}

func (m *market) writeAs(gateway string) api.Write {
	return api.Write{Gateway: gateway, ID: m.theirs.ID, Payload: []byte("x"), Signature: m.sign(api.AppendSigned(nil, m.LogID(), gateway, m.theirs.ID, []byte("x")))}
}

func (m *market) lookupAs(gateway string) *api.OwnLookup {
	return &api.OwnLookup{Gateway: gateway, ID: m.theirs.ID, Signature: m.sign(api.AppendSignedLookup(nil, m.LogID(), gateway, m.theirs.ID))}
}

func (m *market) checkInAs(gateway string) *api.CheckIn {
	c := &api.CheckIn{Gateway: gateway, Expire: []api.ID{m.theirs.ID}}
	c.Signature = m.sign(c.Signed(m.LogID()))
	return c
}

// searches are the filters that a pass is tried with, and the reason that each must get.
var searches = map[string]api.Reason{
	"":                                       "",
	"gateway=" + shop:                        "",
	"created_since=2020-01-01":               "", // which would fail if the rival's undated records counted
	"created_since=2020-01-01&undated=count": "",
	"created_since=2020-01-01&undated=include": "",
	"gateway=" + rival:                         api.Forbidden,
	"gateway=nobody":                           api.Forbidden, // so it cannot learn who is registered
	"shard=0/1":                                api.Forbidden,
	"shard=0/2":                                api.Forbidden,
	"shard=1/2":                                api.Forbidden,
}
