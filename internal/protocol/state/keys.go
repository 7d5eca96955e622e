package state

import (
	"filippo.io/edwards25519"

	"github.com/weirlog/weir/api"
)

// CheckKeys refuses a command that would register an Ed25519 key under which
// nobody, or anybody, can sign; all zeros is one. It costs too much for the
// loop, so the validator that takes the command runs it.
func CheckKeys(c *api.Command, scheme api.Scheme) error {
	if scheme != api.Ed25519 {
		return nil
	}
	check := func(name string, key []byte) error {
		point, err := new(edwards25519.Point).SetBytes(key)
		if err != nil || point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
			return malformed("public_key", "that of gateway %q is not a usable Ed25519 key", name)
		}
		return nil
	}
	if c.RotateGateway != nil {
		return check(c.RotateGateway.Name, c.RotateGateway.PublicKey)
	}
	for _, g := range c.AddGateways {
		if err := check(g.Name, g.PublicKey); err != nil {
			return err
		}
	}
	return nil
}
