//go:build extras && linux

package names

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

const (
	validators = 3
	// sharedName is in every validator's certificate.
	sharedName = "weir.example.com"
	patience   = 30 * time.Second
)

// site is three validators under the names that the proxies' files have.
type site struct {
	*testing.T
	dns     *nameServer
	dir     string
	stop    [validators]func()
	profile *config.Profile
	tls     *tls.Config
	key     client.Key
}

func host(i int) string { return fmt.Sprintf("v%d.example.com", i+1) }

// address is a validator's in one of several networks.
func address(network, i int) string { return fmt.Sprintf("127.0.%d.%d", network, i+1) }

func newSite(t *testing.T) *site {
	s := &site{T: t, dns: startNameServer(t), dir: t.TempDir()}
	s.weir("init", "--also-host", sharedName, "v1="+host(0), "v2="+host(1), "v3="+host(2))
	for i := range validators {
		s.serve(1, i)
	}
	s.weir("found")
	s.weir("gateway", "keygen", "shop")
	s.weir("gateway", "add", "shop", "--key", "shop.key")
	var err error
	s.profile, err = config.LoadProfile(s.path("profile.yaml"))
	must(t, err)
	s.key, err = client.LoadKey(filepath.Join(s.dir, "shop.key"))
	must(t, err)
	s.tls = &tls.Config{RootCAs: x509.NewCertPool()}
	s.tls.RootCAs.AppendCertsFromPEM([]byte(s.read("ca.crt")))
	t.Cleanup(s.heal)
	return s
}

func (s *site) path(name string) string { return filepath.Join(s.dir, "weir-cluster", name) }

func (s *site) read(name string) string {
	text, err := os.ReadFile(s.path(name))
	must(s.T, err)
	return string(text)
}

func (s *site) save(name, text string) (path string) {
	must(s.T, os.WriteFile(s.path(name), []byte(text), 0o600))
	return s.path(name)
}

func (s *site) run(program string, args ...string) {
	s.Helper()
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "WEIR_PROFILE="+s.path("profile.yaml"))
	if output, err := cmd.CombinedOutput(); err != nil {
		s.Fatalf("%s: %v\n%s", cmd, err, output)
	}
}

func (s *site) weir(args ...string) { s.run(clustertest.Binary(s), args...) }

func (s *site) start(program string, args ...string) (stop func()) {
	cmd := exec.Command(program, args...)
	cmd.Stderr, cmd.WaitDelay, cmd.SysProcAttr = s.Output(), time.Second, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	must(s.T, cmd.Start())
	stop = func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // it may have been stopped before
		_ = cmd.Wait()
	}
	s.Cleanup(stop)
	return stop
}

// serve starts a validator in a network, and points its name there.
func (s *site) serve(network, i int) {
	file := fmt.Sprintf("v%d/weir.yaml", i+1)
	listening := regexp.MustCompile(`(?m)^(  (?:http|grpc|peer): )[\d.]*`).ReplaceAllString(s.read(file), "${1}"+address(network, i))
	s.dns.set(host(i), address(network, i))
	s.stop[i] = s.start(clustertest.Binary(s), "serve", "--config", s.save(file, listening))
}

// moveAll leaves the old addresses dark, as hosts that are gone do.
func (s *site) moveAll() {
	for i := range validators {
		s.darken(address(1, i))
		s.stop[i]()
		s.serve(2, i)
	}
}

// darken loses every packet to or from some addresses.
func (s *site) darken(addresses string) {
	s.run("nft", "add table ip t; add chain ip t c { type filter hook input priority 0; };"+
		"add rule ip t c ip daddr "+addresses+" drop; add rule ip t c ip saddr "+addresses+" drop")
}

func (s *site) heal() { s.run("nft", "add table ip t; delete table ip t") }

// writer has so long a timeout that no test gets by on it.
func (s *site) writer(urls, grpc []string) *client.Gateway {
	transports, err := grpctransport.Dial(grpc, s.tls, "")
	must(s.T, err)
	c, err := client.New(client.Config{Endpoints: urls, Transports: transports, TLS: s.tls, LogID: s.profile.Log(), Timeout: 2 * patience})
	must(s.T, err)
	s.Cleanup(func() { c.Close() })
	gateway, err := c.Gateway(s.key)
	must(s.T, err)
	return gateway
}

func (s *site) wantCommits(when string, writers ...*client.Gateway) {
	s.Helper()
	for i, gateway := range writers {
		ctx, cancel := context.WithTimeout(s.Context(), patience)
		began := time.Now()
		err := gateway.Write(ctx, &client.Entry{Payload: []byte("pay")})
		if cancel(); err != nil {
			s.Fatalf("%s, writer %d: %v", when, i, err)
		}
		s.Logf("%s, writer %d took %v", when, i, time.Since(began).Round(time.Millisecond))
	}
}
