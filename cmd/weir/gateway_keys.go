package main

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/cli/gatewaylist"
	"github.com/weirlog/weir/internal/protocol/state"
)

func newGatewayKeygenCommand() *cobra.Command {
	var (
		a         admin
		out       string
		synthetic bool
	)
	cmd := &cobra.Command{
		Use:   "keygen NAME",
		Short: "Make a gateway's key file, and print its public key",
		Long: `Make an Ed25519 key in a new file that only you can read, and print its public key.
It needs no cluster, so a gateway can make its own and hand over only the public key.
It copies the line "Order: signed" from the gateway's $WEIR_KEY, or a NAME*.key beside the new file.`,
		Example: `  weir gateway keygen shop-17
  weir gateway keygen shop-17 --out shop-17.next.key`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := gatewaylist.CheckName(args[0]); err != nil {
				return cli.Usage(err)
			}
			key, path := client.GenerateKey(), cmp.Or(out, args[0]+".key")
			if key.Gateway = args[0]; synthetic {
				key.Scheme = api.Synthetic
			}
			earlier := cli.OrderSigner(key.Gateway, path)
			key.SignsOrder = earlier != ""
			if err := client.SaveKey(path, key); errors.Is(err, fs.ErrExist) {
				return cli.Usagef("%s exists, and a key is never overwritten; name another file with --out", path)
			} else if err != nil {
				return err
			}
			cmd.PrintErrln("the secret key is in", cli.Printable(path))
			if key.SignsOrder {
				cmd.PrintErrln("it signs its order, as", cli.Printable(earlier), "does")
			}
			public := base64.StdEncoding.EncodeToString(key.PublicKey())
			return a.print(cmd, map[string]string{"name": key.Gateway, "public_key": public, "file": path}, public)
		},
	}
	cmd.Flags().StringVarP(&out, "out", "o", "", "`file` to create (default NAME.key)")
	cmd.Flags().BoolVar(&synthetic, "synthetic", false, "make a key for a lab with synthetic signatures")
	cmd.Flags().BoolVar(&a.json, "json", false, "print JSON")
	return cmd
}

// publicKeyOf takes the key from NAME PUBLIC_KEY, or from a file. It also
// returns the secret key, if the file holds that.
func publicKeyOf(args []string, keyFile string) (public []byte, key *client.Key, err error) {
	if (len(args) == 2) == (keyFile != "") {
		return nil, key, cli.Usagef("give either PUBLIC_KEY or --key; `weir gateway keygen NAME` makes both")
	}
	if len(args) == 2 {
		if public, err = gatewaylist.ParsePublicKey(args[1]); err != nil {
			return nil, key, cli.Usagef("%w; a key file goes after --key", err)
		}
		return public, key, nil
	}
	if public, key, err = gatewaylist.ReadKeyFile(keyFile); err != nil {
		return nil, key, cli.Usage(err)
	}
	if key != nil && key.Gateway != "" && key.Gateway != args[0] {
		return nil, key, cli.Usagef("%s is the key of gateway %q, not of %q", keyFile, key.Gateway, args[0])
	}
	return public, key, nil
}

func newGatewayRotateCommand() *cobra.Command {
	var (
		a       admin
		confirm cli.Confirmation
		keyFile string
		keepOld bool
	)
	cmd := a.with(&cobra.Command{
		Use:   "rotate NAME [PUBLIC_KEY]",
		Short: "Give a gateway a new key",
		Long: `Give a gateway a new key, and retire its older ones. To rotate with no outage, give
--keep-old, move the gateway to the new key, and then run "weir gateway retire".
A write names its key's version; if --key names the secret key's file, that is noted in it.`,
		Example: `  weir gateway keygen shop-17 --out shop-17.next.key
  weir gateway rotate shop-17 --key shop-17.next.key --keep-old`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			public, key, err := publicKeyOf(args, keyFile)
			if err != nil {
				return err
			}
			err = a.connection.Use(func(c *client.Client) error {
				warning, err := gatewaylist.RotationWarning(cmd.Context(), c, args[0], public)
				if err != nil || warning == "" {
					return err
				}
				return confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), warning)
			})
			if err != nil {
				return err
			}
			result, err := a.send(cmd, api.Command{RotateGateway: &api.RotateGateway{Name: args[0], PublicKey: public, KeepOld: keepOld}})
			var unarchived error
			if state.TookEffect(err) { // the old key is retired, so the new one must work
				unarchived = err
				result, err = rotated(cmd, &a, args[0], public)
			}
			if err != nil {
				return err
			}
			line := fmt.Sprintf("the line \"Key-Version: %d\" at the top", result.KeyVersion)
			if key == nil {
				return cmp.Or(a.print(cmd, result, result.Message+"; its key file needs "+line), unarchived)
			}
			key.Gateway, key.Version = args[0], result.KeyVersion
			if err := cli.ReplaceKey(keyFile, *key); err != nil {
				return fmt.Errorf("the key is rotated, but %s still needs %s: %w", keyFile, line, err)
			}
			return cmp.Or(a.print(cmd, result, result.Message+", as "+keyFile+" now says"), unarchived)
		},
	})
	cmd.Flags().StringVar(&keyFile, "key", "", "take the public key from this `file`: a PUBLIC KEY in PEM, or the gateway's own key file")
	cmd.Flags().BoolVar(&keepOld, "keep-old", false, "let the older keys go on signing")
	confirm.Flags(cmd.Flags())
	return cmd
}

func newGatewayRetireCommand() *cobra.Command {
	return naming(&cobra.Command{
		Use:     "retire NAME",
		Short:   "Retire all but a gateway's newest key",
		Example: `  weir gateway retire shop-17`,
	}, func(name *api.Named) api.Command { return api.Command{RetireKeys: name} })
}

func newGatewayRevokeCommand() *cobra.Command {
	return naming(&cobra.Command{
		Use:     "revoke NAME",
		Short:   "Stop a gateway from writing",
		Long:    `Retire every key of a gateway. Its records stay, and a rotation to a new key lets it back in.`,
		Example: `  weir gateway revoke shop-17`,
	}, func(name *api.Named) api.Command { return api.Command{RevokeGateway: name} })
}

// rotated finds the result of a rotation that has taken effect.
func rotated(cmd *cobra.Command, a *admin, name string, public []byte) (result api.CommandResult, err error) {
	err = a.connection.Use(func(c *client.Client) error {
		gateways, err := c.MatchGateways(cmd.Context(), api.GatewayMatch{Names: []string{name}})
		for _, g := range gateways {
			result.KeyVersion = uint32(slices.IndexFunc(g.Keys, func(key []byte) bool { return bytes.Equal(key, public) }) + 1)
		}
		if err == nil && result.KeyVersion == 0 {
			return api.Errorf(api.CatchingUp, "the key is rotated, but the validator that answered does not know its version yet; repeat the command")
		}
		return err
	})
	result.Message = fmt.Sprintf("the new key of %s has version %d", name, result.KeyVersion)
	return result, err
}
