package gatewaylist

import (
	"context"
	"fmt"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// holders maps each key that is about to be registered to a gateway that has it, if any.
type holders map[[api.KeyBytes]byte]string

func (h holders) watch(key []byte) { h[[api.KeyBytes]byte(key)] = "" }

// note counts retired keys too: one may have been retired because it leaked.
func (h holders) note(g api.Gateway) {
	for _, key := range g.Keys {
		if holder, watched := h[[api.KeyBytes]byte(key)]; watched && holder == "" {
			h[[api.KeyBytes]byte(key)] = g.Name
		}
	}
}

// take gives a key to a gateway, unless another has it.
func (h holders) take(name string, key []byte) error {
	if holder := h[[api.KeyBytes]byte(key)]; holder != "" && holder != name {
		return fmt.Errorf("the key for %s is also a key of %s", name, holder)
	}
	h[[api.KeyBytes]byte(key)] = name
	return nil
}

func sharedKeyWarning(shared error) string {
	if shared == nil {
		return ""
	}
	return shared.Error() + "\nWhoever holds a key can write as every gateway that it is registered for."
}

// RotationWarning is Plan.Warning for giving a registered gateway a new key.
func RotationWarning(ctx context.Context, c *client.Client, name string, key []byte) (string, error) {
	holders := holders{}
	holders.watch(key)
	for gateway, err := range related(ctx, c, []Row{{NewGateway: api.NewGateway{Name: name, PublicKey: key}}}) {
		if err != nil {
			return "", err
		}
		if gateway.Name != name {
			holders.note(gateway)
		}
	}
	return sharedKeyWarning(holders.take(name, key)), nil
}
