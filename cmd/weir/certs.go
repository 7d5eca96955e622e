package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/operator/layout"
)

func newCertsCommand() *cobra.Command {
	const day = 24 * time.Hour
	var dir string
	var days uint16
	cmd := newParent("certs", "Renew certificates, or replace the CA")
	cmd.Long = `Work on the certificates in the folder that "weir init" wrote. Validators pick
up new files with no restart.

To replace the CA, run add-ca, renew and drop-old-ca in that order, and install
each step's files everywhere before the next.`
	cmd.Example = `  weir certs show
  weir certs renew v2 --days 90`
	cmd.PersistentFlags().StringVar(&dir, "dir", defaultClusterDir, "the `folder` that \"weir init\" wrote")
	step := func(use, short string, run func(*layout.Folder, io.Writer, []string) error) *cobra.Command {
		sub := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, args []string) error {
			folder, err := openClusterDir(dir)
			if err != nil {
				return err
			}
			return run(folder, cmd.OutOrStdout(), args)
		}}
		cmd.AddCommand(sub)
		return sub
	}

	step("show", "List the certificates and when they expire", func(folder *layout.Folder, out io.Writer, _ []string) error {
		return folder.PrintCertificates(out)
	})
	renew := step("renew [NAME...]", "Issue new keys and certificates, to all validators by default", func(folder *layout.Folder, out io.Writer, names []string) error {
		members, err := folder.Renew(names, time.Duration(days)*day)
		if err == nil {
			folder.PrintRenewalSteps(out, members)
		}
		return err
	})
	renew.Args = cobra.ArbitraryArgs
	renew.Flags().Uint16Var(&days, "days", uint16(pki.CertificateLife/day), "how long they are valid")
	step("add-ca", "Make a new CA, trusted beside the old one", func(folder *layout.Folder, out io.Writer, _ []string) error {
		err := folder.AddCA()
		if err == nil {
			folder.PrintBundleSteps(out)
			fmt.Fprintln(out, "Once all of them have it, run `weir certs renew`, and after that `weir certs drop-old-ca`.")
		}
		return err
	})
	step("drop-old-ca", "Stop trusting the old CA", func(folder *layout.Folder, out io.Writer, _ []string) error {
		err := folder.DropOldCA()
		if err == nil {
			folder.PrintBundleSteps(out)
		}
		return err
	})
	return cmd
}
