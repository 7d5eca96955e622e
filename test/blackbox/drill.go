package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

const (
	drillValidators = 5
	lossTime        = 3 * time.Second // for which writes go on that a restore or a recovery will then lose
)

var drillFaults = []string{
	"kill", "kill all", "pause", "pause a majority", "partition", "cut incoming", "slow a majority of disks", "wipe",
	"stall a majority of disks", "all clocks a year ahead",
}

// driller plays what the recorder cannot, since it changes the epoch or the members: two outboxes
// write through faults, backups, a restore, a forced recovery and the removal of the leader.
type driller struct {
	injector
	merchants []*merchant
	archive   []logRecord // the backup, as it was restored
	seen      drill
}

func runDrill(ctx context.Context, weir, dir string, seed uint64) (seen *drill, err error) {
	h, err := newHost(weir, dir, drillValidators)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, h.close()) }()
	if err := h.setUp(ctx, settings{bound: settingsFor(seed).bound}); err != nil {
		return nil, err
	}
	if err := h.run(ctx, "retention", "--max-bytes", "2MiB", "--remember-ids", "8s"); err != nil {
		return nil, err
	}
	d := &driller{injector: injector{host: h, rng: rand.New(rand.NewPCG(seed, 0))}}
	d.merchants, err = openMerchants(ctx, h)
	defer shutAll(d.merchants)
	if err != nil {
		return nil, err
	}
	trade := newCrew(ctx)
	defer trade.stop()
	for _, m := range d.merchants {
		m.trade(trade)
	}
	for _, step := range []func(context.Context) error{d.backUpAmidFaults, d.restore, d.forceRecovery, d.removeLeader} {
		if err := errors.Join(step(ctx), ctx.Err()); err != nil {
			return nil, err
		}
	}
	trade.stop()
	if err := d.finish(ctx); err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(d.seen)
	return &d.seen, errors.Join(err, os.WriteFile(filepath.Join(dir, "drill.json"), encoded, 0o600))
}

func (d *driller) backupFolder() string { return filepath.Join(d.dir, "backup") }

// read runs weir read.
func (d *driller) read(ctx context.Context, args ...string) ([]logRecord, error) {
	var complaint bytes.Buffer
	cmd := d.command(ctx, append([]string{"read", "--json"}, args...)...)
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("weir read %v: %w: %s", args, err, &complaint)
	}
	var records []logRecord
	for line := range bytes.Lines(output) {
		var rec logRecord
		if err := json.Unmarshal(line, &rec); err != nil {
			return nil, err
		}
		records = append(records, rec)
	}
	return records, nil
}

// backUp notes a run that succeeds. One that fails in a fault promises nothing.
func (d *driller) backUp(ctx context.Context) error {
	leader, _ := d.api.leader()
	if err := d.run(ctx, "backup", d.backupFolder()); err != nil {
		return err
	}
	last, err := d.read(ctx, "--backup", d.backupFolder(), "--last", "1")
	run := backupRun{Committed: leader.Status.Last}
	if len(last) > 0 {
		run.End = last[0].Position
	}
	leader, _ = d.api.leader()
	run.First = leader.Status.First
	d.seen.Backups = append(d.seen.Backups, run)
	return err
}

func (d *driller) backUpAmidFaults(ctx context.Context) error {
	if err := d.backUp(ctx); err != nil {
		return err
	}
	backups := newCrew(ctx)
	defer backups.stop()
	backups.repeat(2*time.Second, func() { _ = d.backUp(ctx) }) // the last one, below, must succeed
	recipes := slices.DeleteFunc(d.recipes(), func(r recipe) bool { return !slices.Contains(drillFaults, r.name) })
	d.rng.Shuffle(len(recipes), func(i, j int) { recipes[i], recipes[j] = recipes[j], recipes[i] })
	for _, r := range recipes {
		if err := errors.Join(d.restartAnOutbox(), d.play(ctx, r, 0), d.restartAnOutbox()); err != nil {
			return err
		}
	}
	backups.stop()
	err := errors.Join(d.awaitVoters(ctx, d.size()), d.backUp(ctx))
	if err == nil {
		d.archive, err = d.read(ctx, "--backup", d.backupFolder())
	}
	return err
}

func (d *driller) restartAnOutbox() error { return d.merchants[d.rng.IntN(len(d.merchants))].restart() }

// awaitVoters makes the disks fast while it waits, to keep the run short.
func (d *driller) awaitVoters(ctx context.Context, count int) error {
	await(ctx, drainLimit, func() bool { return d.speedUp(d.everyone()) == nil }) // a validator with no log yet is no lab
	if !await(ctx, rejoinLimit, func() bool {
		leader, ok := d.api.leader()
		return ok && leader.Status.Ready && len(leader.Status.currentVoters()) == count && len(leader.Status.Validators) == count
	}) {
		return fmt.Errorf("no leader had %d current voters in %v", count, rejoinLimit)
	}
	return d.heal(ctx, nil)
}

// restore first lets the log outgrow the retention, which must wait for the backup that no longer runs.
func (d *driller) restore(ctx context.Context) error {
	if err := d.speedUp(d.everyone()); err != nil {
		return err
	}
	sleep(ctx, 4*lossTime)
	leader, _ := d.api.leader()
	d.seen.Backups[len(d.seen.Backups)-1].First = leader.Status.First
	node := d.rng.IntN(d.size())
	if err := d.wipe(ctx, &fault{Nodes: []int{node}}); err != nil {
		return err
	}
	return d.beginEpoch(ctx, node, uint64(len(d.archive)), "restore", d.backupFolder())
}

// resend sends records of the backup again. Every other one is from its end, where the horizon is.
func (d *driller) resend(epoch int64) {
	for i := range 400 {
		old := d.archive[len(d.archive)-1-d.rng.IntN(len(d.archive)>>(i%2))]
		var answer result
		_, _ = d.api.withToken("").do(d.rng.IntN(d.size()), fmt.Sprint("/v1/write?epoch=", epoch), old.write, &answer) // a failure has no outcome
		d.seen.Resends = append(d.seen.Resends, resend{old.Position, answer})
	}
}

// forceRecovery uses the folder of a validator that has missed some writes.
func (d *driller) forceRecovery(ctx context.Context) error {
	sleep(ctx, lossTime)
	node := d.rng.IntN(d.size())
	survivor, ok := d.api.status(node)
	if !ok {
		return fmt.Errorf("%s gave no status", name(node))
	}
	d.end([]int{node}, os.Interrupt)
	sleep(ctx, lossTime)
	return d.beginEpoch(ctx, node, survivor.Status.Last, "recover", "--yes")
}

// beginEpoch gives the command to a stopped validator twice: beside the others, and after they have lost their data.
func (d *driller) beginEpoch(ctx context.Context, node int, owed uint64, args ...string) error {
	fmt.Fprintf(os.Stderr, "%s   %s: %s\n", clock(now()), args[0], name(node))
	args = append(args, "--config", d.path(node, "weir.yaml"), "--confirm-keys", "--confirm-members", fmt.Sprintf("--token-sha256=%x", sha256.Sum256([]byte(d.api.token))))
	var leader sample
	await(ctx, drainLimit, func() (ok bool) { leader, ok = d.api.leader(); return ok && leader.Status.Ready })
	change := epochChange{How: args[0], From: leader.Status.Epoch, Owed: owed, RanBesideMajority: d.run(ctx, args...) == nil}
	before, err := d.read(ctx)
	if err != nil || len(before) == 0 {
		return errors.Join(errors.New("read nothing before the new epoch"), err)
	}
	change.Before = allHeld(before)
	if err := errors.Join(d.wipe(ctx, &fault{Nodes: d.others([]int{node})}), d.restartAnOutbox()); err != nil {
		return err
	}
	if err := d.run(ctx, args...); err != nil {
		return err
	}
	if err := errors.Join(d.start(ctx, d.everyone()), d.awaitVoters(ctx, d.size())); err != nil {
		return err
	}
	var info struct{ Recoveries []recovery }
	if _, err := d.api.do(node, "/v1/info", nil, &info); err != nil {
		return err
	}
	for _, r := range info.Recoveries {
		if r.From == change.From {
			change.Told = r
		}
	}
	next := strconv.FormatUint(before[len(before)-1].Position+1, 10)
	_, err = d.read(ctx, "--from", next, "--epoch", strconv.FormatInt(change.From, 10), "--limit", "1")
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		change.ReaderExit = exit.ExitCode()
	}
	d.seen.Epochs = append(d.seen.Epochs, change)
	d.resend(change.Told.Epoch)
	return d.writeLate(ctx, leader.Status)
}

func (d *driller) removeLeader(ctx context.Context) error {
	leader, _ := d.api.leader()
	fmt.Fprintf(os.Stderr, "%s   remove: %s\n", clock(now()), name(leader.Node))
	if err := errors.Join(d.run(ctx, "validator", "remove", name(leader.Node)), d.awaitVoters(ctx, d.size()-1)); err != nil {
		return err
	}
	sleep(ctx, time.Second) // for it to learn of its removal
	for _, path := range []string{"/readyz", "/v1/records?limit=1", "/v1/records?limit=1&min_position=1", "/v1/tail?min_position=1"} {
		exchange, _ := d.api.do(leader.Node, path, nil, nil) // a failure shows as HTTP 0
		d.seen.Removed = append(d.seen.Removed, exchange)
	}
	return nil
}

// finish takes the trimmed part of the log from the backup. Nothing is trimmed after the restore, as the new epoch has no backup.
func (d *driller) finish(ctx context.Context) error {
	if err := d.speedUp(d.everyone()); err != nil {
		return err
	}
	for _, m := range d.merchants {
		d.seen.Ledgers = append(d.seen.Ledgers, m.settle(ctx))
	}
	kept, err := d.read(ctx)
	if err != nil || len(kept) == 0 {
		return errors.Join(errors.New("read nothing at the end"), err)
	}
	d.seen.First, d.seen.Archive = kept[0].Position, allHeld(d.archive)
	d.seen.Log = append(allHeld(d.archive[:min(int(d.seen.First)-1, len(d.archive))]), allHeld(kept)...)
	return nil
}

func allHeld(records []logRecord) []held {
	all := make([]held, len(records))
	for i, rec := range records {
		all[i] = rec.held()
	}
	return all
}
