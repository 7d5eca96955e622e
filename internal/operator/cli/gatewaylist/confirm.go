package gatewaylist

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// Correction leaves a cluster with no live key but those of a list.
type Correction struct {
	Commands                         []api.Command
	added, rotated, retired, revoked int
}

func (c *Correction) String() string {
	return fmt.Sprintf("This revokes %s for good, gives %s another key, retires the older keys of %s, and registers %s.",
		cli.Count(c.revoked, "gateway"), cli.Number(c.rotated), cli.Number(c.retired), cli.Number(c.added))
}

// Correct compares a list of all present gateways and their keys with the cluster, and changes nothing.
func (r *List) Correct(ctx context.Context, c *client.Client) (*Correction, error) {
	info, err := c.Info(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.checkKeys(info.Signatures, new(atomic.Int64)); err != nil {
		return nil, cli.Usage(err)
	}
	unregistered := make(map[string]*Row, len(r.Rows))
	for i, row := range r.Rows {
		unregistered[row.Name] = &r.Rows[i]
	}
	var fix Correction
	var clashes problems
	plan := func(count *int, command api.Command) { *count, fix.Commands = *count+1, append(fix.Commands, command) }
	for g, err := range c.Gateways(ctx) {
		if err != nil {
			return nil, err
		}
		row, live, named := unregistered[g.Name], len(g.Keys)-int(g.Retired), &api.Named{Name: g.Name}
		delete(unregistered, g.Name)
		listed := func(key []byte) bool { return bytes.Equal(key, row.PublicKey) }
		switch {
		case row == nil && live == 0:
		case row == nil:
			plan(&fix.revoked, api.Command{RevokeGateway: named})
		case !slices.ContainsFunc(g.Keys, listed):
			plan(&fix.rotated, api.Command{RotateGateway: &api.RotateGateway{Name: g.Name, PublicKey: row.PublicKey}})
		case live == 0 || !listed(g.Keys[len(g.Keys)-1]):
			clashes.add(row.Line, fmt.Errorf("this key of %s has been revoked or replaced, so the list is older than the log", g.Name))
		case live > 1:
			plan(&fix.retired, api.Command{RetireKeys: named})
		}
	}
	var missing []api.NewGateway
	for _, row := range r.Rows {
		if unregistered[row.Name] != nil {
			missing = append(missing, row.NewGateway)
		}
	}
	for gateways := range slices.Chunk(missing, perCommand) {
		fix.added, fix.Commands = fix.added+len(gateways), append(fix.Commands, api.Command{AddGateways: gateways})
	}
	return &fix, cli.WithCode(cli.ExitRejected, clashes.err())
}
