package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	faultTime = 3 * time.Second
	stallTime = 7 * time.Second // past the 5 s within which a write must be answered
	slowSync  = 400 * time.Millisecond
)

const (
	believedClocks = "all clocks a day ahead, until they are believed"
	// noFault is more of the overload, in which the shares are judged again.
	noFault = "no fault"
)

// injector breaks a host's cluster. The seed fixes the faults' order and victims, but not who leads.
type injector struct {
	*host
	rng      *rand.Rand
	busyHost bool
	// madeRoom is set if the last disks that were filled without reserves stored something all the same.
	madeRoom *bool
	// staysFull has filled disks gain nothing from a file that was about to be deleted.
	staysFull bool
}

// oneFollower, as a recipe's victims, is one validator that does not lead.
const oneFollower = -1

// recipe is one kind of fault. Apply may fill in what the fault blocks.
type recipe struct {
	name    string
	victims int // 0 is a minority of any size; see also oneFollower
	lasts   time.Duration
	apply   func(context.Context, *fault) error
	undo    func(context.Context, []int) error
	inspect func(*fault) error // if set, runs once the fault's time is up, before it is undone
}

func (in injector) recipes() []recipe {
	crash := func(_ context.Context, f *fault) error { in.kill(f.Nodes); return nil }
	stop := func(_ context.Context, f *fault) error { in.end(f.Nodes, syscall.SIGTERM); return nil }
	resume := func(_ context.Context, nodes []int) error { return in.signal(nodes, syscall.SIGCONT) }
	return []recipe{
		{"kill", 0, faultTime, crash, in.start, nil},
		{"stop gracefully", 0, time.Second, stop, in.start, nil},
		{"kill all", in.size(), time.Second, crash, in.start, nil},
		{"reboot", 0, time.Second, in.reboot, in.rejoin, nil},
		{"reboot all", in.size(), time.Second, in.reboot, in.rejoin, nil},
		{"pause", 0, faultTime, in.pause, resume, nil},
		{"pause a majority", in.majority(), faultTime, in.pause, resume, nil},
		{"partition", 0, stallTime, in.partition, in.heal, in.askReady},
		{"a stall in a partition", 0, faultTime, in.stallInPartition, in.heal, in.askReady},
		{"cut outgoing", 0, faultTime, in.cutOutgoing, in.heal, nil},
		{"cut incoming", 0, faultTime, in.cutIncoming, in.heal, nil},
		{"cut bulk traffic", 1, faultTime, in.cutBulk, in.heal, nil},
		{"delay", 0, faultTime, in.delay, in.heal, nil},
		{"delay everywhere", in.size(), faultTime, in.delay, in.heal, nil},
		{"thin links", 0, faultTime, in.thinLinks, in.heal, nil},
		{"a follower's thin link", oneFollower, stallTime, in.thinLinks, in.heal, in.askReady},
		{"clocks a day ahead", 0, stallTime, in.skewClocks(day), in.heal, nil},
		{"clocks a day behind", 0, faultTime, in.skewClocks(-day), in.heal, nil},
		{"all clocks a little ahead", in.size(), time.Second, in.skewClocks(smallSkew), in.heal, nil},
		{"all clocks a year ahead", in.size(), faultTime, in.skewClocks(366 * day), in.heal, nil},
		{"no clocks agree", in.size(), 2 * time.Second, in.scatterClocks, in.heal, nil},
		{"slow disks", 0, faultTime, in.slowDisks, in.heal, nil},
		{"slow a majority of disks", in.majority(), faultTime, in.slowDisks, in.heal, nil},
		{"stall disks", 0, stallTime, in.stallDisks(stallTime), in.heal, nil},
		{"stall a majority of disks", in.majority(), stallTime, in.stallDisks(stallTime), in.heal, nil},
		{"stall all disks briefly", in.size(), time.Second, in.stallDisks(time.Second), in.heal, nil},
		{"full disks", 0, faultTime, in.fillDisks, in.heal, nil},
		in.fillWithoutReserve(),
		{"wipe", 0, time.Second, in.wipe, in.rejoin, nil},
		{"old copy in an empty folder", 1, time.Second, in.restoreOldCopy(false), in.rejoin, nil},
		{"old copy in place", 1, time.Second, in.restoreOldCopy(true), in.rejoin, nil},
		{"flipped byte", 1, time.Second, in.flipByte, in.rejoin, nil},
		{believedClocks, in.size(), agreement + steadyTime, in.skewClocks(day), in.heal, nil},
		{noFault, in.size(), warmUp + steadyTime, func(context.Context, *fault) error { return nil }, in.heal, nil},
	}
}

// inject plays each of the plan's recipes once.
func (in injector) inject(ctx context.Context, p plan, seed uint64) error {
	// This one goes first, so that what it lets be acknowledged must survive all the others.
	in.rng, in.madeRoom = rand.New(rand.NewPCG(seed, 1)), new(false)
	for tries, reached := 0, false; !reached && tries <= mostRefills; tries++ {
		if err := in.play(ctx, in.fillWithReserve(&reached), 0); err != nil {
			return err
		}
	}
	in.rng = rand.New(rand.NewPCG(seed, 0))
	recipes := slices.DeleteFunc(in.recipes(), func(r recipe) bool {
		return slices.Contains(p.skipped, r.name) || slices.Contains(p.closing, r.name)
	})
	in.rng.Shuffle(len(recipes), func(i, j int) { recipes[i], recipes[j] = recipes[j], recipes[i] })
	for _, r := range recipes {
		if err := in.play(ctx, r, 0); err != nil {
			return err
		}
	}
	for tries := 0; *in.madeRoom && tries < mostRefills; tries++ {
		in.staysFull = true
		if err := in.play(ctx, in.fillWithoutReserve(), 0); err != nil {
			return err
		}
	}
	recipes = in.recipes()
	for _, name := range p.closing {
		r := recipes[slices.IndexFunc(recipes, func(r recipe) bool { return r.name == name })]
		if err := in.play(ctx, r, in.size()); err != nil {
			return err
		}
	}
	return nil
}

// play waits for a leader that counts at least so many voters as current.
func (in injector) play(ctx context.Context, r recipe, current int) error {
	var leader sample
	if !sleep(ctx, time.Second) || !await(ctx, drainLimit, func() (ok bool) {
		leader, ok = in.api.leader()
		return ok && leader.Status.Ready && len(leader.Status.currentVoters()) >= current
	}) {
		return errors.Join(fmt.Errorf("before the fault %q no leader was ready with %d current voters, although no fault was in force", r.name, current), ctx.Err())
	}
	in.judgingShares.Store(r.name == noFault)
	f := fault{Name: r.name, Nodes: in.choose(r.victims, leader.Node)}
	spared := leader.Status.currentVoters()
	for _, node := range f.Nodes {
		delete(spared, name(node))
	}
	f.Tolerable = len(spared) >= in.majority() && r.lasts >= faultTime
	fmt.Fprintf(os.Stderr, "%s   %s: %v, while %s leads and %d are current\n", clock(now()), r.name, names(f.Nodes), name(leader.Node), len(leader.Status.currentVoters()))

	if err := r.apply(ctx, &f); err != nil {
		return fmt.Errorf("%s: %w", r.name, err)
	}
	f.Start = now()
	sleep(ctx, r.lasts)
	f.End = now()
	if r.inspect != nil {
		if err := r.inspect(&f); err != nil {
			return fmt.Errorf("%s: %w", r.name, err)
		}
	}
	in.out.add(history{Faults: []fault{f}})
	if err := r.undo(ctx, f.Nodes); err != nil {
		return fmt.Errorf("after %s: %w", r.name, err)
	}
	return nil
}

func (in injector) heal(context.Context, []int) error {
	return in.setFaults(in.everyone(), func(*labFaults) {})
}

// choose includes the leader two times in three.
func (in injector) choose(count, leader int) []int {
	if count == oneFollower {
		return []int{(leader + 1 + in.rng.IntN(in.size()-1)) % in.size()}
	}
	if count == 0 {
		count = 1 + in.rng.IntN(in.size()-in.majority())
	}
	nodes := in.rng.Perm(in.size())[:count]
	if in.rng.IntN(3) > 0 && !slices.Contains(nodes, leader) {
		nodes[0] = leader
	}
	return nodes
}

func (in injector) pause(_ context.Context, f *fault) error {
	err := in.signal(f.Nodes, syscall.SIGSTOP)
	time.Sleep(50 * time.Millisecond) // a signal takes effect some time after it is sent
	in.blockAllIfMajority(f, stallTime)
	return err
}

func (in injector) partition(ctx context.Context, f *fault) error {
	return errors.Join(in.cutOutgoing(ctx, f), in.cutIncoming(ctx, f))
}

// stallInPartition makes the majority slow for a moment, so that a proxy finds fault with every validator.
func (in injector) stallInPartition(ctx context.Context, f *fault) error {
	err := in.partition(ctx, f)
	sleep(ctx, 2*time.Second)
	err = errors.Join(err, in.setFaults(in.others(f.Nodes), func(l *labFaults) { l.SyncMicros, l.Mute = 2*slowSync.Microseconds(), names(f.Nodes) }))
	sleep(ctx, 2*time.Second)
	return errors.Join(err, in.cutIncoming(ctx, f))
}

func (in injector) cutOutgoing(_ context.Context, f *fault) error {
	f.Blocked, f.Floor = f.Nodes, stallTime
	return in.setFaults(f.Nodes, func(l *labFaults) { l.Mute = names(in.others(f.Nodes)) })
}

func (in injector) cutIncoming(_ context.Context, f *fault) error {
	f.Blocked, f.Floor = f.Nodes, stallTime
	return in.setFaults(in.others(f.Nodes), func(l *labFaults) { l.Mute = names(f.Nodes) })
}

func (in injector) cutBulk(_ context.Context, f *fault) error {
	return in.setFaults(f.Nodes, func(l *labFaults) { l.MuteBulk = names(in.others(f.Nodes)) })
}

func (in injector) slowDisks(_ context.Context, f *fault) error {
	in.blockAllIfMajority(f, slowSync)
	return in.setFaults(f.Nodes, func(l *labFaults) { l.SyncMicros, l.MiBPerS = slowSync.Microseconds(), slowDisk/2 })
}

// stallDisks has every sync outlast the fault.
func (in injector) stallDisks(lasts time.Duration) func(context.Context, *fault) error {
	return func(_ context.Context, f *fault) error {
		in.blockAllIfMajority(f, lasts)
		return in.setFaults(f.Nodes, func(l *labFaults) { l.SyncMicros = lasts.Microseconds() })
	}
}

func (in injector) fillDisks(_ context.Context, f *fault) error {
	return in.setFaults(f.Nodes, func(l *labFaults) { l.DiskFull, l.StaysFull = true, in.staysFull })
}

func (in injector) blockAllIfMajority(f *fault, floor time.Duration) {
	if len(f.Nodes) >= in.majority() {
		f.Blocked, f.Floor = in.everyone(), floor
	}
}

// reboot removes the markers, so that the validators must prove their disks.
func (in injector) reboot(_ context.Context, f *fault) error {
	in.kill(f.Nodes)
	for _, node := range f.Nodes {
		if err := os.RemoveAll(filepath.Join(in.runtimeDir(), name(node))); err != nil {
			return err
		}
	}
	return nil
}

func (in injector) wipe(_ context.Context, f *fault) error {
	in.kill(f.Nodes)
	for _, node := range f.Nodes {
		if err := os.RemoveAll(in.path(node, "data")); err != nil {
			return err
		}
	}
	return nil
}

// restoreOldCopy copies a folder, lets its validator acknowledge more, and then puts the copy back.
// In place, the files that are still there keep their inodes and birth times.
func (in injector) restoreOldCopy(inPlace bool) func(context.Context, *fault) error {
	return func(ctx context.Context, f *fault) error {
		data := in.path(f.Nodes[0], "data")
		if err := in.pause(ctx, f); err != nil {
			return err
		}
		old, err := readFolder(data)
		if err := errors.Join(err, in.signal(f.Nodes, syscall.SIGCONT)); err != nil {
			return err
		}
		sleep(ctx, time.Second)
		in.kill(f.Nodes)
		present, err := filepath.Glob(filepath.Join(data, "*"))
		for _, path := range present {
			if _, kept := old[path]; !kept || !inPlace {
				err = errors.Join(err, os.Remove(path))
			}
		}
		for path, content := range old {
			err = errors.Join(err, os.WriteFile(path, content, 0o600))
		}
		return err
	}
}

func (in injector) flipByte(_ context.Context, f *fault) error {
	in.kill(f.Nodes)
	segments, err := filepath.Glob(in.path(f.Nodes[0], "data/log-segment-*"))
	if err != nil || len(segments) == 0 {
		return errors.Join(errors.New("found no segment"), err)
	}
	path := segments[int(in.rng.Float64()*float64(len(segments)))]
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[int(in.rng.Float64()*float64(len(content)))] ^= 0x10
	return os.WriteFile(path, content, 0o600)
}

// rejoin restarts validators that lost data, and waits until they vote again, so that no more than a
// minority has ever lost data at once. Meanwhile their disks are fast, to keep the run short.
func (in injector) rejoin(ctx context.Context, nodes []int) error {
	if err := errors.Join(in.start(ctx, nodes), in.speedUp(nodes)); err != nil {
		return err
	}
	back := await(ctx, rejoinLimit, func() bool {
		leader, ok := in.api.leader()
		voters := leader.Status.currentVoters()
		return ok && !slices.ContainsFunc(nodes, func(node int) bool { return !voters[name(node)] })
	})
	if !back {
		return fmt.Errorf("%v did not become current voters in %v", names(nodes), rejoinLimit)
	}
	return in.setFaults(nodes, func(*labFaults) {})
}

func readFolder(dir string) (map[string][]byte, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{}
	for _, path := range paths {
		if files[path], err = os.ReadFile(path); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func (in injector) others(nodes []int) []int {
	return slices.DeleteFunc(in.everyone(), func(node int) bool { return slices.Contains(nodes, node) })
}

func names(nodes []int) []string {
	var list []string
	for _, node := range nodes {
		list = append(list, name(node))
	}
	return list
}
