// Command blackbox checks Weir's promises from outside, through its commands and its HTTP API.
// It was written from the manual, and shares only the reserving of ports with the product. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const usage = `usage:
  blackbox run [-quick] [-edges] [-busy] -weir PROGRAM -dir FOLDER SEED...
                                                            start a cluster for each seed, break it, record and check
  blackbox drill -weir PROGRAM -dir FOLDER SEED...          the same for outboxes, backups, a restore, a recovery and a removal
  blackbox record -endpoints URL,... -out FILE              record a running cluster; needs an admin token in $WEIR_TOKEN
  blackbox check FILE...                                    check histories

exit codes: 0 every promise held, 1 one broke, 2 the check could not be made, 3 one was not exercised`

const (
	exitBroken      = 1
	exitFailed      = 2
	exitUnexercised = 3
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code, err := dispatch(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "blackbox:", err)
		code = exitFailed
	}
	os.Exit(code)
}

func dispatch(ctx context.Context, args []string) (int, error) {
	switch {
	case len(args) < 2:
	case args[0] == "run":
		return runCommand(ctx, args[1:])
	case args[0] == "drill":
		return drillCommand(ctx, args[1:])
	case args[0] == "record":
		return 0, recordCommand(ctx, args[1:])
	case args[0] == "check":
		return checkFiles(args[1:], plan{})
	}
	return 0, errors.New(usage)
}

func runCommand(ctx context.Context, args []string) (int, error) {
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	weir := flags.String("weir", "weir", "the `program` to check")
	dir := flags.String("dir", "", "a `folder` for each seed's history, data and validators' output")
	quick := flags.Bool("quick", false, "three validators and about half the faults, in about a minute")
	edges := flags.Bool("edges", false, "with -quick, run the two edges too")
	busy := flags.Bool("busy", false, "the host may be slow, so print the promises of rates, shares and waits, but do not fail by them")
	if err := flags.Parse(args); err != nil || *dir == "" || flags.NArg() == 0 {
		return 0, errors.New(usage)
	}
	p := fullPlan
	if *quick {
		p = quickPlan
	}
	p.busyHost, p.edges = *busy, p.edges || *edges
	var files []string
	var byAge bool
	if err := eachSeed(*dir, flags.Args(), func(dir string, seed uint64) error {
		byAge = byAge || settingsFor(seed).maxAge
		file, err := runSeed(ctx, *weir, dir, p, seed)
		files = append(files, file)
		return err
	}); err != nil {
		return 0, err
	}
	if !byAge {
		p.excused = append(p.excused, "a wrong clock deletes nothing")
	}
	return checkFiles(files, p)
}

func drillCommand(ctx context.Context, args []string) (int, error) {
	flags := flag.NewFlagSet("drill", flag.ExitOnError)
	weir := flags.String("weir", "weir", "the `program` to check")
	dir := flags.String("dir", "", "a `folder` for each seed's record, data and output")
	if err := flags.Parse(args); err != nil || *dir == "" || flags.NArg() == 0 {
		return 0, errors.New(usage)
	}
	verdicts := make([]verdict, len(drillPromises))
	if err := eachSeed(*dir, flags.Args(), func(dir string, seed uint64) error {
		seen, err := runDrill(ctx, *weir, dir, seed)
		if err == nil {
			judgeDrill(seen, dir, verdicts)
		}
		return err
	}); err != nil {
		return 0, err
	}
	return report(os.Stdout, verdicts, plan{}), nil
}

// eachSeed names a folder within dir for each seed, and plays the seeds in turn.
func eachSeed(dir string, seeds []string, play func(dir string, seed uint64) error) error {
	for _, arg := range seeds {
		seed, err := strconv.ParseUint(arg, 10, 64)
		if err != nil {
			return fmt.Errorf("the seed %q is not a whole number", arg)
		}
		if err := play(filepath.Join(dir, "seed-"+arg), seed); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}

func runSeed(ctx context.Context, weir, dir string, p plan, seed uint64) (file string, err error) {
	h, err := newHost(weir, dir, p.validators)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, h.close()) }()
	s := settingsFor(seed)
	fmt.Fprintf(os.Stderr, "%s seed %d: %+v\n", clock(now()), seed, s)
	if err := h.setUp(ctx, s); err != nil {
		return "", err
	}
	if p.deploy != "" {
		stop, err := startProxies(ctx, &h.api, p.deploy, dir, "")
		defer stop()
		if err != nil {
			return "", err
		}
	}
	play := script{
		faults:  func(ctx context.Context) error { return injector{host: h, busyHost: p.busyHost}.inject(ctx, p, seed) },
		drained: func() error { return h.speedUp(h.everyone()) },
	}
	if p.edges {
		edges, failure := h.startEdges(ctx)
		defer func() { err = errors.Join(err, closeEdges(edges)) }()
		if failure != nil {
			return "", failure
		}
		others := play.faults
		play.faults = func(ctx context.Context) error { return edges[1].troubleDuring(ctx, others) }
	}
	if p.outboxes {
		play.outboxes = h
	}
	return h.out.file.Name(), record(ctx, h.api, h.out, load{1, 1}, play)
}

func recordCommand(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	endpoints := flags.String("endpoints", "", "the `URLs` of all the validators, with commas between")
	ca := flags.String("ca", "", "the `file` that vouches for them")
	file := flags.String("out", "history.jsonl", "the history `file` to write")
	window := flags.Duration("faults", time.Minute, "the `time` left for faults, from 10 s into the rush; SIGUSR1 ends it early")
	deploy := flags.String("deploy", "", "also send through nginx and HAProxy, started here with the files of this `folder`")
	weir := flags.String("weir", "", "also run two outboxes with this `program`, in the folder of the CA's file, which must have profile.yaml")
	scale := flags.Int("scale", 1, "multiplies the rush of about 6,500 writes a second")
	spread := flags.Int("spread", 1, "spreads the light writes over so many times the gateways, to keep each under half of a low fair rate")
	if err := flags.Parse(args); err != nil || *endpoints == "" || *scale < 1 || *spread < 1 || flags.NArg() > 0 {
		return errors.New(usage)
	}
	api, err := newClient(strings.Split(*endpoints, ","), *ca, os.Getenv("WEIR_TOKEN"))
	if err != nil {
		return err
	}
	if *deploy != "" {
		stop, err := startProxies(ctx, &api, *deploy, filepath.Dir(*file), *ca)
		defer stop()
		if err != nil {
			return err
		}
	}
	out, err := createHistory(*file)
	if err != nil {
		return err
	}
	faulting, stop := signal.NotifyContext(ctx, syscall.SIGUSR1)
	defer stop()
	play := script{faults: func(ctx context.Context) error {
		sleep(faulting, *window)
		return ctx.Err()
	}}
	if *weir != "" {
		play.outboxes = &host{weir: *weir, dir: filepath.Dir(*ca), api: api}
	}
	return errors.Join(record(ctx, api, out, load{*scale, *spread}, play), out.close())
}

func checkFiles(files []string, p plan) (int, error) {
	verdicts := make([]verdict, len(promises))
	for _, file := range files {
		h, err := loadHistory(file)
		if err != nil {
			return 0, err
		}
		judge(h, file, verdicts)
	}
	return report(os.Stdout, verdicts, p), nil
}
