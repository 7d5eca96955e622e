// Package dev runs the local cluster of `weir dev`.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/layout"
)

const (
	gateway     = "demo"
	stopTimeout = 15 * time.Second
)

// Run starts or resumes the cluster, says how to use it, and stops it when ctx ends.
func Run(ctx context.Context, o cluster.Options, withEdge bool, out io.Writer) error {
	c, err := cluster.Start(ctx, o)
	switch {
	case err != nil && ctx.Err() != nil:
		return errors.New("interrupted before the cluster was ready")
	case errors.Is(err, syscall.EADDRINUSE):
		return fmt.Errorf("%w; if another `weir dev` is running, stop it or give this one its own --port and --dir", err)
	case err != nil:
		return err
	}
	defer c.Close()
	if err := registerDemo(ctx, c, filepath.Join(o.Dir, layout.DevKeyFile)); err != nil {
		return err
	}
	var front *edge
	if withEdge {
		front, err = startEdge(ctx, c, o)
		defer front.close()
		if err != nil {
			return err
		}
	}
	printUsage(out, c, front, o.Dir)
	if err := watch(ctx, c, out); err != nil {
		return err
	}

	fmt.Fprintln(out, "\nStopping...")
	stopCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancel()
	if err := c.Shutdown(stopCtx); err != nil {
		return err
	}
	fmt.Fprintf(out, "Stopped. Run the same command to resume, or delete %s to start afresh.\n", o.Dir)
	return nil
}

// registerDemo registers the demo gateway, unless the log has it already. So a
// user who rotates or revokes its key can still resume.
func registerDemo(ctx context.Context, c *cluster.Cluster, path string) error {
	key, err := client.LoadKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		key = client.GenerateKey()
		key.Gateway = gateway
		err = client.SaveKey(path, key)
	}
	if err != nil {
		return err
	}
	err = c.AddGateways(ctx, []api.NewGateway{{Name: gateway, PublicKey: key.PublicKey()}})
	if client.HasReason(err, api.Rejected) {
		return nil
	}
	return err
}

// watch reports validators that exit, until ctx ends or none is left. The rest
// run on, since killing one is the first thing that people try.
func watch(ctx context.Context, c *cluster.Cluster, out io.Writer) error {
	gone := map[int]bool{}
	for len(gone) < c.Size() {
		if !pause.For(ctx, 200*time.Millisecond) {
			return nil
		}
		for i := range c.Size() {
			if !c.Running(i) && !gone[i] {
				gone[i] = true
				fmt.Fprintf(out, "\n%s has exited; its log is %s. To bring it back:\n\n    weir serve --config %s\n",
					c.Name(i), c.LogPath(i), layout.Quote(c.ConfigPath(i)))
			}
		}
	}
	return fmt.Errorf("every validator has exited; the first: %w", c.Err())
}

func printUsage(out io.Writer, c *cluster.Cluster, front *edge, dir string) {
	last := c.Size() - 1
	fmt.Fprintf(out, "Weir is ready. Data and logs are in %s.\n\n", dir)
	for i := range c.Size() {
		fmt.Fprintf(out, "    %-4s %s   gRPC %s   pid %d\n", c.Name(i), c.URL(i), c.GRPCAddrs()[i], c.PID(i))
	}
	if addresses := c.KafkaAddrs(); addresses[0] != "" {
		fmt.Fprintf(out, "    Kafka %s\n", strings.Join(addresses, ","))
	}
	if front != nil {
		fmt.Fprintf(out, "    edge http://%s   gRPC %s   pid %d\n", front.http, front.grpc, front.PID())
	}
	commands := []string{
		`weir write 'hello, weir'`,
		"weir read --endpoint " + c.URL(last),
		"weir tail",
		"weir status",
	}
	where := "In another terminal, in this folder"
	if filepath.Clean(dir) != layout.DevDir {
		where = "In another terminal"
		commands = append([]string{"export WEIR_PROFILE=" + layout.Quote(c.ProfilePath())}, commands...)
	}
	fmt.Fprintf(out, "\n%s, write as gateway %q and read it back:\n\n    %s\n", where, gateway, strings.Join(commands, "\n    "))
	fmt.Fprintf(out, "\nThe status page is %s/ui/ and its token is in %s.\nCtrl-C stops everything.\n", c.URL(0), filepath.Join(dir, layout.ProfileFile))
}
