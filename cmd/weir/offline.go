package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/network/transport"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/marker"
)

// offline is what the commands that change a stopped validator's folder share.
type offline struct {
	config                   cli.ConfigFile
	gone                     []string
	newAddresses, newMembers bool
	drill, acceptTooOld      bool
	newRights
}

// epochFlags declares the flags of a command that begins an epoch.
func (o *offline) epochFlags(cmd *cobra.Command) {
	o.config.Flags(cmd.Flags())
	cmd.Flags().BoolVar(&o.newAddresses, "new-addresses", false, "take the members' addresses from the configuration's peers")
	o.rightsFlags(cmd)
	cmd.Flags().StringSliceVar(&o.gone, "gone", nil, "the `names` of old validators that are stopped for good, if their hosts do not answer")
	cmd.Flags().BoolVar(&o.acceptTooOld, "accept-too-old", false, "go on even if some writes would get too_old though the log lacks them: undone ones, or new ones after a salvage")
}

func (o *offline) load() (*config.Validator, folder.Founder, error) {
	cfg, err := o.config.Load()
	if err != nil {
		return nil, folder.Founder{}, err
	}
	// Without a good certificate, a running cluster would pass for a dead one.
	if _, err := pki.PeerConfig(cfg.Name, cfg.PeerTLS); err != nil {
		return nil, folder.Founder{}, cli.Usagef("peer_tls: %w", err)
	}
	founder := folder.Founder{Name: cfg.Name, Peers: cfg.Peers, Regions: cfg.Regions, Present: o.present, Now: time.Now(), AcceptTooOld: o.acceptTooOld}
	if err := o.choose(); err != nil {
		return nil, folder.Founder{}, err
	}
	if founder.Rights = &o.rights; !o.drill {
		var host marker.Marker
		_, _ = marker.OpenServed(cfg.Data, &host) // it matters only beside a wrong clock, and the validator warns of a file that it cannot read
		founder.Gone, founder.OtherEpochs = o.gone, []uint64{host.Served().Epoch}
		founder.Inquire = func(ctx context.Context, address string) (wire.Standing, error) {
			return transport.Inquire(ctx, cfg.Name, cfg.PeerTLS, address)
		}
	}
	founder.SetMarker = func(run, counter uint64) error { return marker.Set(cfg, run, counter) }
	if err := config.CheckRegions(cfg.Peers, cfg.Regions); err != nil && (o.newMembers || o.newAddresses) {
		return nil, folder.Founder{}, cli.Usagef("%w", err)
	}
	if o.newMembers {
		founder.Membership = folder.NewMembers
	} else if o.newAddresses {
		founder.Membership = folder.NewAddresses
	}
	if cfg.Lab != nil {
		founder.Lab, founder.SegmentBytes = true, cfg.Lab.SegmentBytes
	}
	return cfg, founder, nil
}

// advise says how to go on from a refusal to begin an epoch.
func advise(err error) error {
	if errors.Is(err, folder.ErrBarsUndone) {
		return fmt.Errorf("%w. Use a folder or a backup that reaches further. If there is none, give --accept-too-old", err)
	}
	if !errors.Is(err, folder.ErrLive) {
		return err
	}
	return fmt.Errorf("%w. A new epoch would lack its latest writes, and make a second log beside it. "+
		"To rehearse, run `weir restore BACKUP --drill DIR`. To replace one validator, start that with an empty folder. "+
		"To replace the cluster, stop every validator first. If another cluster has taken that address, keep this host from reaching it", err)
}

// withData runs use on the validator's data folder, which it holds locked.
func (o *offline) withData(use func(disk.FS, folder.Founder) error) error {
	cfg, founder, err := o.load()
	if err != nil {
		return err
	}
	if err := cli.CheckOwner(cfg.Data); err != nil {
		return err
	}
	dir, err := cli.OpenFolder(cfg.Data)
	if err != nil {
		return err
	}
	defer dir.Close()
	return use(dir, founder)
}
