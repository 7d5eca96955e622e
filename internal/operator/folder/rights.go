package folder

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// Rights says who may use a new epoch. No folder or bucket knows who was shut out after it was written, so its own tokens and keys grant nothing.
type Rights struct {
	// TokenSHA256 is that of the only token.
	TokenSHA256 []byte
	// KeysConfirmed is the operator's word that no key has been taken away since.
	KeysConfirmed bool
}

func (r *Rights) grant(c *wire.Cluster) {
	c.Tokens = []*wire.Token{{Name: "recovery", Role: string(api.RoleAdmin), Sha256: r.TokenSHA256}}
	c.KeysSuspended = !r.KeysConfirmed
}
