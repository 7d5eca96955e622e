package main

import (
	"encoding/hex"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
)

// maxEpoch leaves an epoch exact in every language's JSON numbers.
const maxEpoch = 1 << 52

// offline is what the commands that change a stopped validator's folder share.
type offline struct {
	config     cli.ConfigFile
	epochAbove uint64
	admitToken bool
}

// epochFlags declares the flags of a command that begins an epoch.
func (o *offline) epochFlags(cmd *cobra.Command, admitToken bool) {
	o.config.Flags(cmd.Flags())
	cmd.Flags().Uint64Var(&o.epochAbove, "epoch-above", 0, "an `epoch` to exceed, if this machine's clock may be behind that of an earlier recovery")
	cmd.Flags().BoolVar(&o.admitToken, "admit-token", admitToken, "make the configuration's founding token an admin token, if the log does not know it")
}

func (o *offline) load() (*config.Validator, folder.Founder, error) {
	if o.epochAbove > maxEpoch {
		return nil, folder.Founder{}, cli.Usagef("--epoch-above must be at most %d", maxEpoch)
	}
	cfg, err := o.config.Load()
	if err != nil {
		return nil, folder.Founder{}, err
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

// withData runs use on the validator's data folder, which it holds locked.
func (o *offline) withData(use func(disk.FS, folder.Founder) error) error {
	cfg, founder, err := o.load()
	if err != nil {
		return err
	}
	dir, err := cli.OpenFolder(cfg.Data)
	if err != nil {
		return err
	}
	defer dir.Close()
	return use(dir, founder)
}
