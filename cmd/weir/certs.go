package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/layout"
)

func newCertsCommand() *cobra.Command {
	const day = 24 * time.Hour
	var dir string
	var days uint16
	var confirm cli.Confirmation
	cmd := newParent("certs", "Renew certificates, or replace the CA")
	cmd.Long = `Work on the certificates in the folder that "weir init" wrote. Validators pick
up new files with no restart.

To replace the CA, run add-ca, renew and drop-old-ca in that order, and install
each step's files everywhere before the next.`
	cmd.Example = `  weir certs show
  weir certs renew v2 --days 90`
	cmd.PersistentFlags().StringVar(&dir, "dir", defaultClusterDir, "the `folder` that \"weir init\" wrote")
	step := func(use, short string, run func(*cobra.Command, *layout.Folder, []string) error) *cobra.Command {
		sub := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, args []string) error {
			folder, err := openClusterDir(dir)
			if err != nil {
				return err
			}
			return run(cmd, folder, args)
		}}
		cmd.AddCommand(sub)
		return sub
	}

	step("show", "List the certificates and when they expire", func(cmd *cobra.Command, folder *layout.Folder, _ []string) error {
		return folder.PrintCertificates(cmd.OutOrStdout())
	})
	renew := step("renew [NAME...]", "Issue new keys and certificates, to all validators by default", func(cmd *cobra.Command, folder *layout.Folder, names []string) error {
		if folder.ClientsNeedNewBundle() {
			const warning = "The old CA cannot vouch for the new one, so the new certificates will cut off " +
				"every gateway, reader and proxy that has not been restarted with the new ca.crt."
			if err := confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), warning); err != nil {
				return err
			}
		}
		members, err := folder.Renew(names, time.Duration(days)*day)
		if err == nil {
			folder.PrintRenewalSteps(cmd.OutOrStdout(), members)
		}
		return err
	})
	renew.Args = cobra.ArbitraryArgs
	confirm.Flags(renew.Flags())
	renew.Flags().Uint16Var(&days, "days", uint16(pki.CertificateLife/day), "how long they are valid")
	step("add-ca", "Make a new CA, trusted beside the old one", func(cmd *cobra.Command, folder *layout.Folder, _ []string) error {
		err := folder.AddCA()
		if err == nil {
			folder.PrintBundleSteps(cmd.OutOrStdout())
			fmt.Fprintln(cmd.OutOrStdout(), "Once all of them have it, run `weir certs renew`, and after that `weir certs drop-old-ca`.")
		}
		return err
	})
	step("drop-old-ca", "Stop trusting the old CA", func(cmd *cobra.Command, folder *layout.Folder, _ []string) error {
		err := folder.DropOldCA()
		if err == nil {
			folder.PrintBundleSteps(cmd.OutOrStdout())
		}
		return err
	})
	return cmd
}
