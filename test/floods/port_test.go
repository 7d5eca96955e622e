//go:build extras && linux

package floods

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/internal/network/pki"
)

// port is one TLS port of a validator or an edge, and a gateway on each of that server's transports.
type port struct {
	address  string
	pid      int
	trust    *tls.Config
	gateways []*client.Gateway
}

// openPort takes a name such as "edge,grpc".
func openPort(t *testing.T, name string) port {
	c := clustertest.Start(t, cluster.Options{Validators: 1, GRPC: true, Kafka: true, TLS: true})
	key := client.GenerateKey()
	key.Gateway = gateway
	must(t, c.AddGateways(t.Context(), []api.NewGateway{{Name: gateway, PublicKey: key.PublicKey()}}))

	trust, _ := c.TLS()
	p := port{pid: c.PID(0), trust: &tls.Config{RootCAs: trust.RootCAs, ServerName: ports.Host}}
	addresses := map[string]string{"http": strings.TrimPrefix(c.URL(0), "https://"), "grpc": c.GRPCAddrs()[0], "kafka": c.KafkaAddrs()[0]}
	server, protocol, _ := strings.Cut(name, ",")
	if server == "edge" {
		p.pid, p.trust.RootCAs, addresses = startEdge(t, c)
	}
	p.address = addresses[protocol]

	overGRPC, err := grpctransport.Dial([]string{addresses["grpc"]}, p.trust, "")
	must(t, err)
	for _, transports := range [][]client.Transport{nil, overGRPC} {
		weir, err := client.New(client.Config{LogID: c.LogID(), Endpoints: []string{"https://" + addresses["http"]}, TLS: p.trust, Transports: transports})
		must(t, err)
		t.Cleanup(func() { weir.Close() })
		g, err := weir.Gateway(key)
		must(t, err)
		p.gateways = append(p.gateways, g)
	}
	return p
}

func startEdge(t *testing.T, c *cluster.Cluster) (pid int, roots *x509.CertPool, addresses map[string]string) {
	authority, err := pki.NewAuthority()
	must(t, err)
	pair, err := authority.IssueServer("edge", []string{ports.Host}, time.Hour)
	must(t, err)
	roots, addresses = x509.NewCertPool(), map[string]string{}
	roots.AppendCertsFromPEM(authority.Cert)
	var reserved ports.Set
	t.Cleanup(reserved.Release)
	for _, protocol := range []string{"http", "grpc"} {
		number, err := reserved.Reserve(0)
		must(t, err)
		addresses[protocol] = ports.Address(number)
	}
	edge := exec.CommandContext(t.Context(), clustertest.Binary(t), "edge", "--profile", c.ProfilePath(), "--listen", addresses["http"], "--listen-grpc", addresses["grpc"])
	for flag, content := range map[string][]byte{"cert": pair.Cert, "key": pair.Key} {
		path := filepath.Join(t.TempDir(), flag)
		must(t, os.WriteFile(path, content, 0o600))
		edge.Args = append(edge.Args, "--"+flag, path)
	}
	edge.Stderr = t.Output()
	must(t, edge.Start())
	t.Cleanup(func() { _ = edge.Wait() }) // the end of the test's context has killed it
	return edge.Process.Pid, roots, addresses
}

// wantWithin checks how much memory a flood adds, and that the gateways still commit while it lasts.
func (p port) wantWithin(t *testing.T, mostMiB int, flood func()) {
	p.commit(t)
	before := peakMiBOf(p.pid)
	flood()
	p.commit(t)
	time.Sleep(time.Second) // for the server to read what its sockets hold
	added := peakMiBOf(p.pid) - before
	if t.Logf("the flood took %d MiB", added); added > mostMiB {
		t.Errorf("it may take only %d MiB", mostMiB)
	}
}

func (p port) commit(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), stallWait)
	defer cancel()
	for _, g := range p.gateways {
		must(t, g.Write(ctx, &client.Entry{Payload: []byte("pay")}))
	}
}
