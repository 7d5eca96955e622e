package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/operator/layout"
)

const drillValidator = "drill"

// drill restores to a validator that has its own CA and is its cluster's only
// member. So it knows no other validator's address, and none would accept it.
func drill(cmd *cobra.Command, backup restorer, dir string, options folder.RestoreOptions, acceptTooOld bool) error {
	site, err := layOutDrill(dir)
	if err != nil {
		return cli.Usage(err)
	}
	o := offline{config: cli.ConfigFile{Path: site.ConfigPath(drillValidator)}, newMembers: true, drill: true, acceptTooOld: acceptTooOld}
	o.rights.TokenSha256, options.Unarchived = hashOfToken(site.Token()), true
	recovery, err := restore(cmd, backup, &o, options)
	if err != nil {
		return err
	}
	if err := config.PinProfile(site.ProfilePath(), api.DrillID(recovery.Before.LogID)); err != nil {
		return err
	}
	if err := cli.PrintEpoch(cmd.OutOrStdout(), recovery); err != nil {
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), `
This is a drill. It listens on loopback only, takes no writes, and cannot reach the live cluster.
Start it:     weir serve --config %s
Read from it: weir read --profile %s
When you have finished, stop it and delete %s.
`, layout.Quote(o.config.Path), layout.Quote(site.ProfilePath()), layout.Quote(dir))
	return err
}

// layOutDrill also finds the layout of a drill that was interrupted.
func layOutDrill(dir string) (*layout.Folder, error) {
	if dir == "" {
		return nil, errors.New("--drill must name a folder")
	}
	site, err := layout.Open(dir)
	if err == nil {
		if !site.Plan().Drill {
			return nil, fmt.Errorf("%s holds a cluster that is not a drill; name a new folder", dir)
		}
		return layout.Create(dir, site.Plan())
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	first, err := ports.FindRow(3)
	if err != nil {
		return nil, err
	}
	member := layout.Member{Name: drillValidator, Host: ports.Host, HTTPPort: first, GRPCPort: first + 1, PeerPort: first + 2}
	return layout.Create(dir, layout.Plan{Members: []layout.Member{member}, Drill: true})
}
