package cluster

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/child"
)

// Kill sends SIGKILL to the validators, and waits until they are gone.
func (c *Cluster) Kill(nodes ...int) error {
	return c.killAnd(nodes, func(*node) error { return nil })
}

// killAnd kills the validators and then runs do on each one's files.
func (c *Cluster) killAnd(nodes []int, do func(*node) error) error {
	// Killing first also ends any request that an act is waiting for.
	programs := make([]*child.Program, len(nodes))
	for slot, i := range nodes {
		programs[slot] = c.node(i).program
	}
	child.Kill(programs...)
	return c.act(nodes, func(n *node) error {
		child.Kill(n.program) // in case that act was a Restart
		return do(n)
	})
}

// Stop sends SIGTERM and waits for a clean exit. When ctx ends it kills.
func (c *Cluster) Stop(ctx context.Context, nodes ...int) error {
	return c.act(nodes, func(n *node) error { return n.program.Stop(ctx) })
}

// Restart starts those of the validators that are down, under the faults now in
// force. It does not wait for them to be ready.
func (c *Cluster) Restart(nodes ...int) error {
	return c.act(nodes, func(n *node) error {
		if n.program.State() != child.Down {
			return nil
		}
		child.Kill(n.program) // waits for a Kill that is under way
		cfg, err := c.writeConfig(n)
		if err != nil {
			return err
		}
		if cfg.Lab != nil {
			n.told = new(cfg.Lab.Faults())
		}
		return n.program.Start()
	})
}

func (c *Cluster) writeConfig(n *node) (config.Validator, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return config.Validator{}, errors.New("the cluster is closed")
	}
	cfg := c.folder.Config(n.Member)
	cfg.JoinEpoch, cfg.ArchiveIdentity = c.joinEpoch, c.options.ArchiveIdentity
	cfg.TargetDelay, cfg.Limits, cfg.LogLevel = c.options.TargetDelay, c.options.Limits, c.options.LogLevel
	cfg.TrustOwnDisk = c.options.TrustOwnDisk
	cfg.Listen.Peer = cmp.Or(n.behindCap, cfg.Listen.Peer)
	cfg.Listen.Kafka = n.kafka
	if c.options.Lab {
		cfg.Lab = c.labConfig(n)
	}
	return cfg, c.folder.WriteConfig(cfg)
}

// SetArchiveIdentity gives a secret key's file to every validator that starts from now on.
func (c *Cluster) SetArchiveIdentity(path string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.options.ArchiveIdentity = path
}

// JoinEpoch puts an epoch in the configuration of every validator that starts from now on.
func (c *Cluster) JoinEpoch(epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.joinEpoch = epoch
}

// Pause sends SIGSTOP to the validators, and waits until they have stopped.
func (c *Cluster) Pause(nodes ...int) error {
	return c.act(nodes, func(n *node) error {
		n.program.Pause()
		return nil
	})
}

// Withhold stops validator i for a while, as a busy host would, and returns how long that was.
// It leaves alone one that is down or paused.
func (c *Cluster) Withhold(i int, length time.Duration) time.Duration {
	n := c.node(i)
	n.acting.Lock()
	defer n.acting.Unlock()
	if n.program.State() != child.Running {
		return 0
	}
	began := time.Now()
	n.program.Pause()
	time.Sleep(length - time.Since(began))
	n.program.Resume()
	return time.Since(began)
}

// Resume sends SIGCONT, and tells the validators of faults that changed meanwhile.
func (c *Cluster) Resume(ctx context.Context, nodes ...int) error {
	return c.each(nodes, func(n *node) error {
		n.acting.Lock()
		n.program.Resume()
		n.acting.Unlock()
		return c.tell(ctx, n)
	})
}
