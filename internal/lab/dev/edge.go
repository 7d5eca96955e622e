package dev

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/child"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/ports"
)

// edge listens on the ports just below the first validator's.
type edge struct {
	*child.Program
	reserved   ports.Set
	http, grpc string
}

// startEdge returns once the edge takes writes. The caller must close it even after an error.
func startEdge(ctx context.Context, c *cluster.Cluster, o cluster.Options) (*edge, error) {
	e := new(edge)
	httpPort, grpcPort := o.EdgePorts()
	httpPort, err := e.reserved.Reserve(httpPort)
	if err == nil {
		grpcPort, err = e.reserved.Reserve(grpcPort)
	}
	e.http, e.grpc = ports.Address(httpPort), ports.Address(grpcPort)
	starting, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	starting, crashed := context.WithCancelCause(starting)
	e.Program = child.New(child.Spec{
		Name: "the edge", Path: o.Binary, Log: filepath.Join(o.Dir, "edge.log"), Crashed: crashed,
		Args: []string{"edge", "--profile", c.ProfilePath(), "--listen", e.http, "--listen-grpc", e.grpc},
	})
	if err == nil {
		err = e.Start()
	}
	if err != nil {
		return e, fmt.Errorf("start the edge: %w", err)
	}
	probe := endpoint.Endpoint{URL: "http://" + e.http, Transport: &http.Transport{DisableKeepAlives: true}}
	for {
		body, _, err := probe.Open(starting, api.PathReady, nil)
		if err == nil {
			return e, body.Close()
		} else if !pause.For(starting, 20*time.Millisecond) {
			return e, fmt.Errorf("wait for the edge: %w", errors.Join(context.Cause(starting), err))
		}
	}
}

func (e *edge) close() {
	child.Kill(e.Program)
	e.reserved.Release()
}
