package whole

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"filippo.io/age"
	"google.golang.org/grpc"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/memnet"
	"github.com/weirlog/weir/internal/operator/layout"
	"github.com/weirlog/weir/internal/server"
	"github.com/weirlog/weir/internal/storage/disk"
)

// spareMachines can join later. Clients list them from the start.
const spareMachines = 2

// inspector is where the simulation itself asks from. No fault reaches it, and its packets take no time.
var inspector = netip.MustParseAddr("10.0.1.1")

// cluster is the validators, and what their operator knows.
type cluster struct {
	*world
	labTransport *http.Transport
	layout       *layout.Folder
	machines     []*host
	// strangers are at addresses that users list by mistake.
	strangers []*host
	log       api.LogID
	bucket    memoryBucket
	// archiveKey is nil if the archive is not encrypted. Otherwise only the keyHolders have it.
	archiveKey *age.HybridIdentity
	keyHolders []*host
	operator   *client.Client
	// only has a client for each machine that asks no other.
	only map[*host]*client.Client

	// settledEpoch is that of the last restore, and zero while one is under way.
	settledEpoch atomic.Uint64
	// keptTail is set once a recovery has kept records that may never have committed.
	keptTail atomic.Bool
	// keysTaken keeps rotations apart from each other and from restores, which could undo them.
	keysTaken atomic.Bool
	// retirements grows only while keysTaken is held.
	retirements []retirement
	// rotating is set while a process may have a retired key.
	rotating atomic.Bool

	mu      sync.Mutex
	present []*host
	// keys has all that the log has been given, the oldest first.
	keys []client.Key
	// regrowing keeps the faults off the validators' power.
	regrowing bool
}

func member(h *host) layout.Member {
	return layout.Member{Name: h.name, Host: h.address.String(), HTTPPort: layout.DefaultPort, GRPCPort: layout.DefaultPort + 1, PeerPort: layout.DefaultPort + 2}
}

func (w *world) found() {
	c := &cluster{world: w, only: map[*host]*client.Client{}}
	w.cluster = c
	for i := range w.validators + spareMachines {
		c.machines = append(c.machines, w.newHost(fmt.Sprint("v", i+1), func(p *process) { c.serve(p, c.layout) }))
	}
	c.present = slices.Clone(c.machines[:w.validators])
	plan := layout.Plan{NoClientTLS: true, Lab: &config.Lab{SegmentBytes: w.segmentBytes, IndexSpan: w.indexSpan, OutboxTurn: w.turn}}
	for _, h := range c.present {
		plan.Members = append(plan.Members, member(h))
	}
	var err error
	c.layout, err = layout.Create(filepath.Join(w.dir, "cluster"), plan)
	w.must(err)
	c.drawArchiveKey()
	for _, h := range c.present {
		h.bringUp()
	}

	sockets := w.network.Start(inspector)
	c.labTransport = &http.Transport{DialContext: dialFrom(sockets)}
	founder := c.connect(sockets, c.config(c.machines[:1]))
	w.insist("founding the log", func(ctx context.Context) error {
		_, err := founder.Admin(ctx, api.Command{Found: &api.Found{Lab: true, Signatures: w.scheme, Bound: api.Bound{MaxBacklog: w.bound}}})
		return err
	})
	w.await(func() string {
		if info, err := founder.Info(context.Background()); err != nil || info.LogID == (api.LogID{}) {
			return fmt.Sprint("the founder has no log: ", err)
		} else {
			c.log = info.LogID
		}
		return ""
	})
	c.operator = c.connect(sockets, c.config(c.machines))
	for _, h := range c.machines {
		c.only[h] = c.connect(sockets, c.config([]*host{h}))
	}
	c.awaitWhole()
}

func (c *cluster) identityPath() string { return filepath.Join(c.dir, "archive.key") }

func (c *cluster) drawArchiveKey() {
	if d := c.dice("archive's key"); d.chance(0.4) {
		var err error
		c.archiveKey, err = age.GenerateHybridIdentity()
		c.must(err)
		c.must(os.WriteFile(c.identityPath(), []byte(c.archiveKey.String()+"\n"), 0o600))
		c.keyHolders = shuffled(d, c.present)[:1+d.upTo(2)]
	}
}

// serve is a validator's program.
func (c *cluster) serve(p *process, files *layout.Folder) {
	cfg, err := config.Load(files.ConfigPath(p.host.name))
	c.must(err)
	if slices.Contains(c.keyHolders, p.host) {
		cfg.ArchiveIdentity = c.identityPath()
	}
	machine := server.Machine{Network: p, Folder: p.folder("log-segment-"), Marker: p.marker, OpenBucket: c.bucket.opener(p)}
	if err := machine.Run(p.ctx, cfg, c.logger(p)); p.ctx.Err() == nil && !disk.IsFull(err) {
		c.failf("%s has stopped by itself: %v", p.host, err)
	} else if p.ctx.Err() == nil {
		c.tell("%s has stopped by itself: %v", p.host, err)
		go p.restart()
	}
}

// config is an admin's, for some of the machines.
func (c *cluster) config(machines []*host) client.Config {
	cfg := client.Config{Token: c.layout.Token(), LogID: c.log}
	for _, h := range machines {
		cfg.Endpoints = append(cfg.Endpoints, c.layout.URL(member(h)))
	}
	return cfg
}

// configOf is a user's, who lists every machine, over HTTP or gRPC.
func (c *cluster) configOf(p *process, d *dice, token string) client.Config {
	machines := shuffled(d, slices.Concat(c.machines, c.strangers))
	cfg := c.config(machines)
	cfg.Token, cfg.Dial, cfg.MaxConnections = token, dialFrom(p.Process), pick(d, 0, 0, 0, len(machines))
	if d.chance(0.3) {
		var addresses []string
		for _, h := range machines {
			addresses = append(addresses, member(h).GRPCAddress())
		}
		var err error
		cfg.Transports, err = grpctransport.DialPlain(addresses, token, grpc.WithContextDialer(p.Dial))
		c.must(err)
	}
	return cfg
}

// open returns a user's client, which may read.
func (c *cluster) open(p *process, d *dice) *client.Client {
	return c.connect(p.Process, c.configOf(p, d, c.layout.Token()))
}

func (c *cluster) confirm() (view client.View) {
	c.insist("confirming the log's end", func(ctx context.Context) (err error) {
		view, err = c.operator.Confirm(ctx)
		return err
	})
	return view
}

func dialFrom(sockets *memnet.Process) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) { return sockets.Dial(ctx, address) }
}

func (c *cluster) connect(sockets *memnet.Process, cfg client.Config) *client.Client {
	cfg.Dial = dialFrom(sockets)
	connected, err := client.New(cfg)
	c.must(err)
	return connected
}

func (c *cluster) members() []*host {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.present)
}

func (c *cluster) setMembers(present []*host) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.present = present
}

// leader returns any member if the first that it asks names none.
func (c *cluster) leader(d *dice) *host {
	members := shuffled(d, c.members())
	ctx, cancel := context.WithTimeout(context.Background(), lookEvery)
	defer cancel()
	status, _ := c.only[members[0]].Status(ctx) // the zero one names none
	return members[max(0, slices.IndexFunc(members, func(h *host) bool { return h.name == status.Leader }))]
}

// awaitWhole returns once every member votes and is current, and no other is listed.
func (c *cluster) awaitWhole() {
	c.await(func() string {
		members := c.members()
		for _, h := range members {
			if why := c.lack(h, len(members)); why != "" {
				return fmt.Sprintf("%s %s", h, why)
			}
		}
		return ""
	})
}

func (c *cluster) lack(h *host, members int) string {
	ctx, cancel := context.WithTimeout(context.Background(), lookEvery)
	defer cancel()
	status, err := c.only[h].Status(ctx)
	switch {
	case err != nil:
		return fmt.Sprint("gives no status: ", err)
	case len(status.ForkedFrom) > 0:
		c.failf("%s has forked from %v", h, status.ForkedFrom)
	case !status.Ready || status.Phase != api.PhaseFollower && status.Phase != api.PhaseLeader:
		return fmt.Sprintf("is %s, and not ready: %s", status.Phase, status.Waiting)
	case len(status.Validators) != members || status.Voters != members:
		return fmt.Sprintf("lists %d validators and %d votes, not %d", len(status.Validators), status.Voters, members)
	}
	for _, peer := range status.Validators {
		if !peer.Voter || !peer.Current {
			return fmt.Sprintf("says that %s is not a current voter: %s", peer.Name, peer.Why)
		}
	}
	return ""
}
