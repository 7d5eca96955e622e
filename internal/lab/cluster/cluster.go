// Package cluster runs a cluster of real `weir serve` processes on this machine,
// and does to it what goes wrong in production.
//
// Validators are numbered from 0 and named from v1. Every method is safe for
// concurrent use.
package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/child"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/internal/lab/wan"
	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/operator/layout"
)

// Cluster is a running cluster.
type Cluster struct {
	options Options
	ports   ports.Set
	http    *http.Transport
	trust   *tls.Config
	caFile  string
	token   string
	logID   api.LogID
	network *wan.Network
	cap     *wan.Cap // nil unless the regions have one

	// failed ends, with the reason as its cause, when a validator exits unasked.
	failed context.Context
	fail   context.CancelCauseFunc

	growing sync.Mutex // lets one AddValidator run at a time

	mu         sync.Mutex
	folder     *layout.Folder
	nodes      []*node
	isolations []isolation
	joinEpoch  uint64
	closed     bool
}

// node is one validator.
type node struct {
	layout.Member
	dir     string
	scheme  string
	program *child.Program
	region  int
	// behindCap, if set, is where it listens for its peers.
	behindCap string
	kafka     string

	// acting is held for each act on the process or its files, so that no fault
	// is lost between a configuration file and the process that reads it.
	acting sync.Mutex
	// told is what the present process last heard of its faults.
	told *api.Faults

	// The rest is guarded by Cluster.mu.
	disk                Disk
	diskFull, failSyncs bool
	muteBulk            []string
	roundTrip           time.Duration
	mbitPerSecond       float64
	removed             bool
}

func (n *node) dataDir() string { return filepath.Join(n.dir, "data") }
func (n *node) journal() string { return filepath.Join(n.dir, "unsynced.journal") }
func (n *node) logPath() string { return filepath.Join(n.dir, "weir.log") }
func (n *node) url() string     { return n.scheme + n.HTTPAddress() }

// Start lays out a cluster, starts it, founds its log and waits until every
// validator takes writes. The caller must Close it.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	if err := o.Check(); err != nil {
		return nil, err
	}
	var err error
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	c := &Cluster{options: o, http: &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: 5 * time.Second}}
	c.failed, c.fail = context.WithCancelCause(context.Background())
	c.layNetwork()
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	resumed, err := c.layOut()
	if err != nil {
		return err
	}
	c.token = c.folder.Token()
	if c.options.TLS {
		if err := c.trustOwnCA(); err != nil {
			return err
		}
	}
	for _, m := range c.folder.EveryMember() {
		if err := c.addNode(m); err != nil {
			return err
		}
	}
	if err := c.Restart(c.all()...); err != nil {
		return err
	}
	if err := c.found(ctx, resumed); err != nil {
		return err
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	status, err := c.Status(ctx, 0)
	if err != nil {
		return err
	}
	if err := c.SetLogID(status.LogID); err != nil {
		return err
	}
	if c.options.Retention != (api.Retention{}) {
		_, err = c.Admin(ctx, api.Command{SetRetention: c.options.Retention.Change()})
	}
	return err
}

func (c *Cluster) trustOwnCA() error {
	profile, err := config.LoadProfile(c.ProfilePath())
	if err == nil {
		c.caFile, c.trust = profile.CA, new(tls.Config)
		c.trust.RootCAs, err = pki.LoadBundle(profile.CA)
		c.http.TLSClientConfig = c.trust
	}
	return err
}

// TLS returns what a client needs, and the file that it comes from. Both are zero for plain text.
func (c *Cluster) TLS() (trust *tls.Config, caFile string) { return c.trust, c.caFile }

// layOut reserves the ports and writes the files. A resumed cluster keeps its
// peer ports, which are in its log.
func (c *Cluster) layOut() (resumed bool, err error) {
	o := &c.options
	kept := make([]int, o.Validators)
	c.folder, err = layout.Open(o.Dir)
	if resumed = !errors.Is(err, fs.ErrNotExist); resumed {
		if err != nil {
			return false, err
		}
		old := c.folder.EveryMember()
		if c.folder.Plan().NoClientTLS == o.TLS || !slices.Equal(old, c.folder.Plan().Members) || old[0].Name != nameOf(0) || old[0].Host != ports.Host {
			return false, fmt.Errorf("%s was laid out by `weir init`; start its validators with `weir serve`", o.Dir)
		}
		if len(old) != o.Validators {
			return false, fmt.Errorf("%s holds a cluster of %d validators, not %d; ask for %[2]d, or use another folder", o.Dir, len(old), o.Validators)
		}
		// They come first, or a port that is picked at random could be one of them.
		for i, m := range old {
			if kept[i], err = c.ports.Reserve(m.PeerPort); err != nil {
				return false, err
			}
		}
	}
	members := make([]layout.Member, o.Validators)
	for i := range members {
		if members[i], err = c.place(i, kept[i]); err != nil {
			return false, err
		}
	}
	if resumed {
		return true, c.folder.Move(members)
	}
	c.folder, err = layout.Create(o.Dir, layout.Plan{Members: members, NoClientTLS: !o.TLS})
	return false, err
}

func nameOf(i int) string { return fmt.Sprint("v", i+1) }

// place reserves validator i's ports, apart from a peer port that it has kept.
func (c *Cluster) place(i, keptPeerPort int) (m layout.Member, err error) {
	m = layout.Member{Name: nameOf(i), Region: c.options.Regions.nameOf(i), Host: ports.Host, PeerPort: keptPeerPort}
	if m.HTTPPort, err = c.ports.Reserve(c.options.port(i, 0)); err != nil {
		return m, err
	}
	if m.PeerPort == 0 {
		m.PeerPort, err = c.ports.Reserve(c.options.port(i, peerOffset))
	}
	if err == nil && c.options.GRPC {
		m.GRPCPort, err = c.ports.Reserve(c.options.port(i, grpcOffset))
	}
	return m, err
}

func (c *Cluster) addNode(m layout.Member) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := &node{Member: m, dir: c.folder.ValidatorDir(m.Name), disk: c.options.Disk, scheme: "http://"}
	if c.options.TLS {
		n.scheme = "https://"
	}
	command := []string{c.options.Binary, "serve", "--config", c.folder.ConfigPath(m.Name)}
	if c.options.Nice != 0 {
		command = append([]string{"nice", "-n", fmt.Sprint(c.options.Nice)}, command...)
	}
	n.program = child.New(child.Spec{
		Name: "validator " + m.Name, Path: command[0], Args: command[1:],
		Env: c.options.environment(), Log: n.logPath(), Crashed: c.fail,
	})
	if n.region = c.options.Regions.of(len(c.nodes)); c.cap != nil {
		n.behindCap, err = c.cap.Front(n.region, m.PeerPort)
	}
	if err == nil && c.options.Kafka {
		var port int
		port, err = c.ports.Reserve(c.options.port(len(c.nodes), kafkaOffset))
		n.kafka = ports.Address(port)
	}
	c.nodes = append(c.nodes, n)
	return err
}

// found also runs for a resumed cluster, whose founding may have been interrupted.
func (c *Cluster) found(ctx context.Context, resumed bool) error {
	command := api.Command{Found: &api.Found{Lab: c.options.Lab, Signatures: c.options.Signatures, Bound: c.options.Bound}}
	err := c.retry(ctx, "found the log", func(ctx context.Context) error {
		return c.call(ctx, c.node(0), api.PathAdmin, command, new(api.CommandResult))
	})
	if resumed && api.ReasonOf(err) == api.Rejected {
		return nil
	}
	return err
}

// AddValidator starts one more validator and lists it. It returns its number
// without waiting for it to catch up.
func (c *Cluster) AddValidator(ctx context.Context, replica bool) (int, error) {
	c.growing.Lock()
	defer c.growing.Unlock()
	i := c.Size()
	m, err := c.place(i, 0)
	if err != nil {
		return 0, err
	}
	c.mu.Lock()
	err = c.folder.Add(m)
	c.mu.Unlock()
	if err != nil {
		return 0, err
	}
	if err := c.addNode(m); err != nil {
		return 0, err
	}
	if err := c.tellAll(ctx); err != nil { // an isolation covers it too
		return 0, err
	}
	if _, err := c.Admin(ctx, api.Command{AddValidator: &api.AddValidator{Name: m.Name, Address: m.PeerAddress(), Region: m.Region, Replica: &replica}}); err != nil {
		return 0, err
	}
	return i, c.Restart(i)
}

// RemoveValidator takes validator i off the list. Its process runs on until the
// caller stops it, and is no longer asked or waited for.
func (c *Cluster) RemoveValidator(ctx context.Context, i int) error {
	n := c.node(i)
	if _, err := c.Admin(ctx, api.Command{RemoveValidator: &api.Named{Name: n.Name}}); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	n.removed = true
	return nil
}

// Shutdown stops every validator gracefully, or kills it when ctx ends, and closes c.
func (c *Cluster) Shutdown(ctx context.Context) error {
	return errors.Join(c.Stop(ctx, c.all()...), c.Close())
}

// Close kills every validator and frees the ports. The files stay.
func (c *Cluster) Close() error {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	err := c.Reboot(c.all()...) // so that no marker stays in memory
	c.http.CloseIdleConnections()
	if c.cap != nil {
		c.cap.Close()
	}
	c.ports.Release()
	return err
}

// Failed is closed once a validator has exited without being asked to.
func (c *Cluster) Failed() <-chan struct{} { return c.failed.Done() }

// Err describes the first such exit, with the end of that validator's log.
func (c *Cluster) Err() error { return context.Cause(c.failed) }

// Size counts the validators, removed ones included.
func (c *Cluster) Size() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.nodes)
}

// Name is validator i's.
func (c *Cluster) Name(i int) string { return c.node(i).Name }

// URL is validator i's HTTP endpoint.
func (c *Cluster) URL(i int) string { return c.node(i).url() }

// URLs lists the HTTP endpoints.
func (c *Cluster) URLs() []string { return c.list((*node).url) }

// HTTPAddrs lists the host:port of each HTTP endpoint.
func (c *Cluster) HTTPAddrs() []string { return c.list((*node).HTTPAddress) }

// GRPCAddrs lists the host:port of each gRPC endpoint, if Options.GRPC was set.
func (c *Cluster) GRPCAddrs() []string { return c.list((*node).GRPCAddress) }

// KafkaAddrs lists the host:port of each Kafka port, if Options.Kafka was set.
func (c *Cluster) KafkaAddrs() []string { return c.list(func(n *node) string { return n.kafka }) }

// Token is the admin token.
func (c *Cluster) Token() string { return c.token }

// LogID is the identity that gateways sign over.
func (c *Cluster) LogID() api.LogID { return c.logID }

// SetLogID names the log in the profile too. A test calls it when it gives the validators another log's data.
func (c *Cluster) SetLogID(log api.LogID) error {
	c.logID = log
	return config.PinProfile(c.ProfilePath(), log)
}

// ProfilePath is the profile for the weir commands.
func (c *Cluster) ProfilePath() string { return filepath.Join(c.options.Dir, layout.ProfileFile) }

// ConfigPath is validator i's weir.yaml, which every start writes anew.
func (c *Cluster) ConfigPath(i int) string { return filepath.Join(c.node(i).dir, layout.ConfigFile) }

// DataDir is validator i's data folder.
func (c *Cluster) DataDir(i int) string { return c.node(i).dataDir() }

// LogPath holds the diagnostic output of all validator i's runs.
func (c *Cluster) LogPath(i int) string { return c.node(i).logPath() }

// Running reports whether validator i is alive and not paused.
func (c *Cluster) Running(i int) bool { return c.node(i).program.State() == child.Running }

// PID is validator i's process, or zero while it is down.
func (c *Cluster) PID(i int) int { return c.node(i).program.PID() }

// Usage is what a validator has used over all its runs.
type Usage = child.Usage

// Usage is validator i's.
func (c *Cluster) Usage(i int) Usage { return c.node(i).program.Usage() }

func (c *Cluster) node(i int) *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i]
}

func (c *Cluster) all() []int {
	numbers := make([]int, c.Size())
	for i := range numbers {
		numbers[i] = i
	}
	return numbers
}

// serving lists the validators that are running and not removed.
func (c *Cluster) serving() []int {
	return slices.DeleteFunc(c.all(), func(i int) bool {
		c.mu.Lock()
		removed := c.nodes[i].removed
		c.mu.Unlock()
		return removed || !c.Running(i)
	})
}

func (c *Cluster) list(of func(*node) string) []string {
	var list []string
	for _, i := range c.all() {
		list = append(list, of(c.node(i)))
	}
	return list
}

// each runs do for all the validators at once.
func (c *Cluster) each(numbers []int, do func(*node) error) error {
	errs := make([]error, len(numbers))
	var running sync.WaitGroup
	for slot, i := range numbers {
		running.Go(func() { errs[slot] = do(c.node(i)) })
	}
	running.Wait()
	return errors.Join(errs...)
}

// act is each, with the validator's process and files to itself.
func (c *Cluster) act(numbers []int, do func(*node) error) error {
	return c.each(numbers, func(n *node) error {
		n.acting.Lock()
		defer n.acting.Unlock()
		return do(n)
	})
}
