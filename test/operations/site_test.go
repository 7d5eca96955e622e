//go:build extras

package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// patience bounds every wait. It says nothing about speed.
const patience = time.Minute

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

// site is a cluster, a gateway registered in it, and all that the gateway was told.
type site struct {
	*cluster.Cluster
	*ledger
	t   *testing.T
	key client.Key
	// oldBackups makes backUp write the format of release 0.4.0.
	oldBackups bool
}

// start runs a cluster with storage units so small that a few hundred writes fill them.
// Unless the options say otherwise, it forgets IDs with their records.
func start(t *testing.T, o cluster.Options) *site {
	t.Helper()
	o.Lab, o.SegmentBytes, o.IndexSpan = true, 32<<10, 512
	if o.Retention.RememberIDSeconds == nil {
		o.Retention.RememberIDSeconds = new(int64(0))
	}
	s := &site{Cluster: clustertest.Start(t, o), ledger: newLedger(), t: t, key: seededKey("shop", 1)}
	s.must(s.AddGateways(t.Context(), []api.NewGateway{{Name: s.key.Gateway, PublicKey: s.key.PublicKey()}}))
	return s
}

func seededKey(gateway string, version uint32) client.Key {
	key := client.Key{Gateway: gateway, Version: version}
	copy(key.Secret[:], fmt.Sprint(version, gateway))
	return key
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) context() context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	s.t.Cleanup(cancel)
	return ctx
}

// config is for a client of some validators, or of all.
func (s *site) config(nodes ...int) client.Config {
	cfg := client.Config{LogID: s.LogID(), Token: s.Token()}
	for _, i := range nodes {
		cfg.Endpoints = append(cfg.Endpoints, s.URL(i))
	}
	if len(nodes) == 0 {
		cfg.Endpoints = s.URLs()
	}
	return cfg
}

func (s *site) connect(cfg client.Config) *client.Client {
	s.t.Helper()
	c, err := client.New(cfg)
	s.must(err)
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (s *site) client(nodes ...int) *client.Client { return s.connect(s.config(nodes...)) }

func (s *site) gateway(key client.Key, nodes ...int) *client.Gateway {
	s.t.Helper()
	return s.gatewayOn(s.client(nodes...), key)
}

func (s *site) gatewayOn(c *client.Client, key client.Key) *client.Gateway {
	s.t.Helper()
	if info, err := c.Info(s.context()); err == nil { // some tests begin with the validators down
		c.AcceptEpoch(info.Epoch)
	}
	g, err := c.Gateway(key)
	s.must(err)
	return g
}

// run runs a weir command against the cluster, and returns its output and exit code.
func (s *site) run(args ...string) (output string, code int) {
	s.t.Helper()
	cmd := exec.CommandContext(s.context(), clustertest.Binary(s.t), s.KeepingRights(args...)...)
	cmd.Env = append(os.Environ(), "WEIR_PROFILE="+s.ProfilePath(), "WEIR_TOKEN=")
	var stderr strings.Builder
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return string(stdout) + stderr.String(), exit.ExitCode()
	}
	s.must(err)
	return string(stdout), 0
}

// weir runs a command that must succeed.
func (s *site) weir(args ...string) string {
	s.t.Helper()
	output, code := s.run(args...)
	if code != 0 {
		s.t.Fatalf("weir %s: exit code %d:\n%s", strings.Join(args, " "), code, output)
	}
	return output
}

// refused runs a command that must fail, and say why in the given words.
func (s *site) refused(why string, args ...string) {
	s.t.Helper()
	if output, code := s.run(args...); code <= 0 || !strings.Contains(output, why) {
		s.t.Fatalf("weir %s: want a failure with %q, got exit code %d:\n%s", strings.Join(args, " "), why, code, output)
	}
}

func weirJSON[T any](s *site, args ...string) (value T) {
	s.t.Helper()
	s.must(json.Unmarshal([]byte(s.weir(append(args, "--json")...)), &value))
	return value
}

func (s *site) status(i int) api.Status {
	s.t.Helper()
	return s.await(i, "an answer", func(api.Status) bool { return true })
}

// await waits until validator i's status meets a condition.
func (s *site) await(i int, what string, met func(api.Status) bool) api.Status {
	s.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		status, err := s.Status(s.t.Context(), i)
		if err == nil && met(status) {
			return status
		}
		if s.must(s.Err()); time.Now().After(deadline) {
			s.t.Fatalf("%s: gave up waiting for %s; the last answer was %+v, %v", s.Name(i), what, status, err)
		}
	}
}

// awaitVoters waits until each of these validators sees exactly them vote, and takes writes.
func (s *site) awaitVoters(nodes ...int) {
	s.t.Helper()
	var want []string
	for _, i := range nodes {
		want = append(want, s.Name(i))
	}
	slices.Sort(want)
	for _, i := range nodes {
		s.await(i, fmt.Sprint("the voters to be ", want), func(status api.Status) bool {
			var voters []string
			for _, v := range status.Validators {
				if v.Replica {
					continue
				}
				if voters = append(voters, v.Name); !v.Voter || !v.Current {
					return false
				}
			}
			return status.Ready && slices.Equal(voters, want)
		})
	}
}

func (s *site) leader() int {
	s.t.Helper()
	leader, err := s.Leader(s.context())
	s.must(err)
	return leader
}

// trim trims through a position, and waits until these validators have deleted
// most of those records. It returns the first position left.
func (s *site) trim(through uint64, nodes ...int) (first uint64) {
	s.t.Helper()
	s.weir("trim", "--through", fmt.Sprint(through), "--yes")
	for _, i := range nodes {
		first = s.await(i, "the trim", func(status api.Status) bool {
			kept := int64(status.LastPosition+1-status.FirstPosition) * recordBytes
			return status.FirstPosition+batchWrites > through && status.Storage.LogBytes < kept+(64<<10)
		}).FirstPosition
	}
	return first
}

// upTo lists the first n validators.
func upTo(n int) (nodes []int) {
	for i := range n {
		nodes = append(nodes, i)
	}
	return nodes
}
