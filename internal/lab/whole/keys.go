package whole

import (
	"crypto/rand"
	"slices"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// retirement says that a gateway's records after a position have at least a key version.
type retirement struct {
	key   client.Key
	after uint64
	epoch uint64
}

// rotations give gateways new keys, and retire the old ones before or after their programs have restarted.
func rotations(w *world) feature {
	rotate := act{"a rotation of a key", func(d *dice) {
		if c := w.cluster; c.keysTaken.CompareAndSwap(false, true) {
			defer c.keysTaken.Store(false)
			c.retirements = append(c.retirements, c.rotate(d, pick(d, c.gateways()...)))
		}
	}}
	return feature{faults: []act{rotate, rotate}, judge: func(log *finalLog) {
		for _, retired := range w.cluster.retirements {
			for _, r := range log.records {
				if r.Gateway == retired.key.Gateway && r.Position > retired.after && r.KeyVersion < retired.key.Version {
					w.failf("position %d has key %d of %s, which was retired by position %d", r.Position, r.KeyVersion, r.Gateway, retired.after)
				}
			}
		}
	}}
}

func (c *cluster) rotate(d *dice, gateway string) retirement {
	c.rotating.Store(true)
	defer c.rotating.Store(false)
	key, keepOld := c.newKey(gateway), d.chance(0.3)
	c.command(api.Command{RotateGateway: &api.RotateGateway{Name: gateway, PublicKey: key.PublicKey(), KeepOld: keepOld}})
	c.noteKey(key)
	if keepOld {
		pause.For(c.busy, d.between(0, 3*time.Second))
		c.command(api.Command{RetireKeys: &api.Named{Name: gateway}})
	}
	end := c.confirm()
	retired := retirement{key, end.Last, end.Epoch}
	for _, h := range shuffled(d, c.users()) {
		if h.name == gateway || strings.HasPrefix(h.name, gateway+"-") {
			pause.For(c.busy, d.between(0, 3*time.Second))
			h.takeDown(d, pick(d, stopped, killed))
			h.bringUp()
		}
	}
	c.reach("a retired key")
	return retired
}

// register adds a gateway.
func (c *cluster) register(name string) client.Key {
	key := c.newKey(name)
	c.command(api.Command{AddGateways: []api.NewGateway{{Name: name, PublicKey: key.PublicKey()}}})
	if c.alwaysBundles(name) {
		c.command(api.Command{SetBundles: &api.SetBundles{Name: name, Allowed: true}})
	}
	if timed(name) {
		c.command(drawDeadline(c.dice("deadline of "+name), name))
	}
	c.noteKey(key)
	return key
}

func (c *cluster) newKey(gateway string) client.Key {
	key := client.Key{Gateway: gateway, Scheme: c.scheme, Version: uint32(len(c.keysOf(gateway)) + 1)}
	_, _ = rand.Read(key.Secret[:]) // it never fails
	return key
}

func (c *cluster) noteKey(key client.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keys = append(c.keys, key)
}

// gateways are in the order of their registration.
func (c *cluster) gateways() (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range c.keys {
		if key.Version == 1 {
			names = append(names, key.Gateway)
		}
	}
	return names
}

func (c *cluster) keysOf(gateway string) []client.Key {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.keys), func(key client.Key) bool { return key.Gateway != gateway })
}

func (c *cluster) newestKey(gateway string) client.Key {
	keys := c.keysOf(gateway)
	return keys[len(keys)-1]
}
