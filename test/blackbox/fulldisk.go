package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A validator's reserve, as docs/runbook.md gives it.
const (
	reserveFiles = 16
	reserveBytes = 64 << 20
)

// mostRefills is how often disks are filled again, if no write reached them, or they stored something all the same.
const mostRefills = 6

// fillWithReserve fills a majority's disks, which can still store what fits in their reserves.
// It sets reached if a write got in before the validators noticed, since only such a one tests them.
func (in injector) fillWithReserve(reached *bool) recipe {
	var before fileSizes
	return recipe{
		name: "fill a majority of disks, with reserves", victims: in.majority(), lasts: stallTime,
		apply: func(ctx context.Context, f *fault) (err error) {
			before, err = in.fillAndMeasure(ctx, f)
			return err
		},
		inspect: func(f *fault) error {
			err := in.noteGains(f, before)
			*reached = f.holds(instant(in.out.lightSentAt.Load()))
			f.Full.Commands = in.giveCommands()
			return err
		},
		undo: in.awaitService,
	}
}

// fillWithoutReserve first empties the reserve's files, so that removing one frees nothing.
func (in injector) fillWithoutReserve() recipe {
	var before fileSizes
	return recipe{
		name: "fill a majority of disks, without reserves", victims: in.majority(), lasts: stallTime,
		apply: func(ctx context.Context, f *fault) (err error) {
			if err = in.resizeReserves(f.Nodes, 0); err == nil {
				before, err = in.fillAndMeasure(ctx, f)
			}
			return err
		},
		inspect: func(f *fault) error {
			err := in.noteGains(f, before)
			*in.madeRoom = f.gainedOnFullDisks() > 0
			return err
		},
		undo: func(ctx context.Context, nodes []int) error {
			return errors.Join(in.heal(ctx, nodes), in.resizeReserves(nodes, reserveBytes/reserveFiles))
		},
	}
}

func (in injector) resizeReserves(nodes []int, size int64) error {
	for _, node := range nodes {
		for _, path := range in.dataFiles(node, "reserve-*") {
			if err := os.Truncate(path, size); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

func (in injector) dataFiles(node int, pattern string) []string {
	paths, _ := fs.Glob(os.DirFS(in.path(node, "data")), pattern) // fails only on a malformed pattern
	for i, path := range paths {
		paths[i] = filepath.Join(in.path(node, "data"), path)
	}
	return paths
}

type fileSizes map[string]int64

// fillAndMeasure returns the size of every validator's segments once the disks are full.
func (in injector) fillAndMeasure(ctx context.Context, f *fault) (fileSizes, error) {
	if err := in.fillDisks(ctx, f); err != nil {
		return nil, err
	}
	sizes := fileSizes{}
	for node := range in.size() {
		for _, path := range in.dataFiles(node, "log-segment-*") {
			if info, err := os.Stat(path); err == nil {
				sizes[path] = info.Size()
			} else if !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
	return sizes, nil
}

func (in injector) noteGains(f *fault, before fileSizes) error {
	f.Full = &fullDisks{Gained: make([][]byte, in.size())}
	for node := range in.size() {
		for _, path := range in.dataFiles(node, "log-segment-*") {
			content, err := os.ReadFile(path)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			f.Full.Gained[node] = append(f.Full.Gained[node], content[min(before[path], int64(len(content))):]...)
		}
	}
	return nil
}

// giveCommands adds a gateway, and trims if the cluster has retention: without it, no record may go.
func (in injector) giveCommands() []call {
	leader, _ := in.api.leader()
	s := newSigner(uuid{}, fmt.Sprintf("added-while-full-%x", randomBytes(4)))
	commands := []map[string]any{{"add_gateways": []map[string]any{{"name": s.name, "public_key": s.secret.Public()}}}}
	if leader.Status.Retention.Bytes > 0 {
		commands = append(commands, map[string]any{"trim": map[string]any{"position": 1000}}) // too little to free a file
	}
	var calls []call
	for _, command := range commands {
		exchange, _, _ := in.api.doWithTicket(leader.Node, "/v1/admin", command) // a failure shows as HTTP 0
		calls = append(calls, exchange)
	}
	return calls
}

// awaitService gives the space back, and waits for new writes and whole reserves.
func (in injector) awaitService(ctx context.Context, nodes []int) error {
	full, _ := in.api.leader()
	if err := in.heal(ctx, nodes); err != nil {
		return err
	}
	limit := 10 * time.Second
	if in.busyHost {
		limit = drainLimit
	}
	back := await(ctx, limit, func() bool {
		leader, ok := in.api.leader()
		short := slices.ContainsFunc(nodes, func(node int) bool { return len(in.dataFiles(node, "reserve-*")) < reserveFiles })
		return ok && leader.Status.Last > full.Status.Last && !short
	})
	if !back {
		return fmt.Errorf("writes did not resume, or %v did not make their reserves again, in %v", names(nodes), limit)
	}
	return nil
}
