package main

import (
	"crypto/sha256"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
)

// newRights is who may use the epoch that a command begins.
type newRights struct {
	rights  wire.Rights
	present folder.Present
	// token is the one that was made for it, unless the operator gave a hash.
	token string
}

func (r *newRights) rightsFlags(cmd *cobra.Command) {
	cmd.Flags().BytesHexVar(&r.rights.TokenSha256, "token-sha256", nil, "print no token, and admit the new one that has this `hash`")
	cmd.Flags().BoolVar(&r.rights.KeysConfirmed, "confirm-keys", false, "do not suspend the gateways' keys, unless they still are; give this only if none can have been revoked or replaced since")
	cmd.Flags().StringSliceVar(&r.present.Names, "members", nil, "the `names` of all validators and replicas that are still members; any other is removed")
	cmd.Flags().BoolVar(&r.present.All, "confirm-members", false, "keep every member that the data lists; give this only if none can have been removed since")
}

func (r *newRights) choose() error {
	if r.present.All && len(r.present.Names) > 0 {
		return cli.Usagef("give either --members or --confirm-members, and not both")
	}
	if r.rights.TokenSha256 == nil {
		r.token, r.rights.TokenSha256 = newToken()
	} else if len(r.rights.TokenSha256) != sha256.Size {
		return cli.Usagef("--token-sha256 must be 64 hexadecimal digits")
	}
	return nil
}
