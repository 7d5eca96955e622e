package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/child"
	"github.com/weirlog/weir/internal/lab/ports"
)

// startServers puts an edge and an outbox before the cluster.
func (s *site) startServers(ctx context.Context) error {
	edge, err := s.serve(ctx, "edge")
	if err != nil {
		return err
	}
	if s.clients[clientEdge], err = client.New(client.Config{LogID: s.LogID(), Endpoints: []string{edge.URL}, Token: s.Token()}); err != nil {
		return err
	}
	if err := os.WriteFile(s.path("token"), []byte(s.Token()), 0o600); err != nil {
		return err
	}
	s.outbox, err = s.serve(ctx, "outbox", "--init", "--dir", s.path("outbox"), "--key", s.path("shop.key"), "--token-file", s.path("token"))
	return err
}

// serve starts a command that listens, and waits until it is ready.
func (s *site) serve(ctx context.Context, command string, args ...string) (endpoint.Endpoint, error) {
	var reserved ports.Set
	port, err := reserved.Reserve(0)
	if err != nil {
		return endpoint.Endpoint{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	ctx, crashed := context.WithCancelCause(ctx)
	program := child.New(child.Spec{
		Name: command, Path: s.binary, Log: s.path(command + ".log"), Crashed: crashed,
		Args: append([]string{command, "--profile", s.ProfilePath(), "--listen", ports.Address(port)}, args...),
	})
	s.atClose = append(s.atClose, func() { child.Kill(program) }, reserved.Release)
	server := endpoint.Endpoint{URL: "http://" + ports.Address(port), Transport: new(http.Transport)}
	if err := program.Start(); err != nil {
		return server, err
	}
	for {
		_, err := server.Fetch(ctx, api.PathReady, nil, func([]byte) error { return nil })
		if err == nil || !pause.For(ctx, 20*time.Millisecond) {
			return server, errors.Join(context.Cause(ctx), err)
		}
	}
}

// putAll hands a load to the outbox in the largest requests. It keeps their order, so only the last waits for the log.
func (s *site) putAll(l load) (job, error) {
	const mostTransfers, mostBytes = 4096, 2 << 20
	type transfer struct {
		Reference api.ID `json:"reference"`
		Payload   []byte `json:"payload"`
	}
	var transfers []transfer
	for _, e := range l.entries() {
		transfers = append(transfers, transfer{e.ID, e.Payload})
	}
	var bodies [][]byte
	for some := range slices.Chunk(transfers, min(mostTransfers, mostBytes/l.bytes)) {
		body, err := json.Marshal(map[string]any{"transfers": some})
		if err != nil {
			return nil, err
		}
		bodies = append(bodies, body)
	}
	return func(ctx context.Context) (err error) {
		for i := 0; i < len(bodies) && err == nil; i++ {
			err = s.post(ctx, bodies[i], i == len(bodies)-1)
		}
		return err
	}, nil
}

func (s *site) post(ctx context.Context, transfers []byte, wait bool) error {
	target := s.outbox.URL + "/v1/outbox"
	if wait {
		target += "?wait=60s"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(transfers))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + s.Token()}, "Content-Type": {"application/json"}}
	response, err := s.outbox.Transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK && (wait || response.StatusCode != http.StatusAccepted) {
		return fmt.Errorf("the outbox answered %s: %.300s", response.Status, answer)
	}
	return err
}
