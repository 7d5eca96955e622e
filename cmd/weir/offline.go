package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/cli"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/disk"
	"github.com/weirlog/weir/internal/folder"
	"github.com/weirlog/weir/internal/layout"
)

// maxEpoch leaves an epoch exact in every language's JSON numbers.
const maxEpoch = 1 << 52

// offline is what the commands that change a stopped validator's folder share.
type offline struct {
	configPath string
	epochAbove uint64
	admitToken bool
}

func (o *offline) configFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.configPath, "config", layout.ConfigFile, "the validator's configuration `file`")
}

// epochFlags declares the flags of a command that begins an epoch.
func (o *offline) epochFlags(cmd *cobra.Command, admitToken bool) {
	o.configFlag(cmd)
	cmd.Flags().Uint64Var(&o.epochAbove, "epoch-above", 0, "an `epoch` to exceed, if this machine's clock may be behind that of an earlier recovery")
	cmd.Flags().BoolVar(&o.admitToken, "admit-token", admitToken, "make the configuration's founding token an admin token, if the log does not know it")
}

func (o *offline) load() (*config.Validator, folder.Founder, error) {
	if o.epochAbove > maxEpoch {
		return nil, folder.Founder{}, cli.Usagef("--epoch-above must be at most %d", maxEpoch)
	}
	cfg, err := config.Load(o.configPath)
	if err != nil {
		return nil, folder.Founder{}, cli.Usage(err)
	}
	founder := folder.Founder{Name: cfg.Name, Peers: cfg.Peers, Now: time.Now(), EpochAbove: o.epochAbove}
	if cfg.Lab != nil {
		founder.Lab, founder.SegmentBytes = true, cfg.Lab.SegmentBytes
	}
	if o.admitToken {
		founder.TokenSHA256, err = hex.DecodeString(cfg.FoundingTokenSHA256)
	}
	return cfg, founder, cli.Usage(err)
}

// openExisting locks a folder, and never makes one.
func openExisting(path string) (*disk.Dir, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, cli.Usage(err)
	}
	dir, err := disk.OpenDir(path)
	if errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("%w; stop the validator or the backup that is using it", err)
	}
	return dir, err
}

// printNextSteps tells the operator how to grow a cluster from a recovered folder.
func printNextSteps(w io.Writer, name string, r *folder.Recovery) error {
	var others []string
	for _, m := range r.Cluster.Roster.Members {
		if m.Name != name {
			others = append(others, m.Name)
		}
	}
	var text strings.Builder
	fmt.Fprintf(&text, "\nEpoch %d begins after position %d.\n", r.Cluster.Epoch, r.End.Position)
	if r.AddsToken {
		text.WriteString("The configuration's founding token is now an admin token, named \"recovery\".\n")
	}
	fmt.Fprintf(&text, "Start %s.\n", name)
	if len(others) > 0 {
		fmt.Fprintf(&text, "Start %s, each with an empty data folder. Writes are refused until a majority has joined.\n", strings.Join(others, ", "))
	}
	text.WriteString("Clients stop at the new epoch until they accept it. Backups need a new folder.\n")
	_, err := io.WriteString(w, cli.PrintableLines(text.String()))
	return err
}
