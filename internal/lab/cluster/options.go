package cluster

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

// MaxValidators keeps the fixed port ranges apart and a typing slip harmless.
const MaxValidators = 32

// With a fixed HTTPPort, the other ports lie this far above it.
const (
	grpcOffset  = 100
	peerOffset  = 200
	kafkaOffset = 300
)

// Options describes a cluster. Zero values mean the product's defaults.
type Options struct {
	// Binary is the weir program.
	Binary string
	// Dir holds all the files. If it holds a cluster already, that one resumes.
	Dir        string
	Validators int

	Signatures api.Scheme
	Bound      api.Bound
	Retention  api.Retention

	// Lab turns on the fault hooks, which the next four fields need too.
	Lab  bool
	Disk Disk
	// RoundTrip is added between every two validators.
	RoundTrip    time.Duration
	SegmentBytes int64
	IndexSpan    int
	OutboxTurn   time.Duration

	// Regions needs Lab too.
	Regions Regions

	TargetDelay  time.Duration
	Limits       config.Limits
	LogLevel     string
	TrustOwnDisk bool
	// ArchiveIdentity is the file with the secret key of any archive.
	ArchiveIdentity string

	GRPC, Kafka bool
	// TLS secures the client ports.
	TLS bool
	// HTTPPort is the first validator's, and the others' follow it. Zero picks free ports.
	HTTPPort int
	// MaxProcs is each validator's GOMAXPROCS: by default its part of half the
	// cores, and at least 2. With all the cores each, they waste them looking for work.
	MaxProcs int
	// Env is added to each validator's environment.
	Env []string
	// Nice lowers the validators' priority by so much, as nice(1) does. It is for a machine whose cores they
	// would fill, leaving the load too little to be sent on time. Elsewhere it only lets other programs starve them.
	Nice int
}

// Disk is a modelled disk.
type Disk = config.Disk

var errNotLab = errors.New("the fault hooks exist only in a cluster started as a lab")

// Check says what is wrong with the options, as Start would.
func (o *Options) Check() error {
	switch {
	case o.Validators < 1 || o.Validators > MaxValidators:
		return fmt.Errorf("want 1 to %d validators, got %d", MaxValidators, o.Validators)
	case o.HTTPPort < 0 || o.HTTPPort > 65535-peerOffset-MaxValidators:
		return fmt.Errorf("want a port from 1 to %d, got %d", 65535-peerOffset-MaxValidators, o.HTTPPort)
	case o.Binary == "" || o.Dir == "":
		return errors.New("a cluster needs a program and a folder")
	case !o.Lab && (o.Disk != Disk{} || o.RoundTrip != 0 || o.Regions.Of != nil || o.SegmentBytes != 0 || o.IndexSpan != 0 || o.OutboxTurn != 0):
		return errNotLab
	}
	return nil
}

func (o *Options) environment() []string {
	procs := o.MaxProcs
	if procs == 0 {
		procs = max(runtime.GOMAXPROCS(0)/(2*o.Validators), 2)
	}
	// A validator built with the race detector would otherwise go on after a race.
	return append([]string{fmt.Sprint("GOMAXPROCS=", procs), "GORACE=halt_on_error=1"}, o.Env...)
}

// port is the fixed port of validator i in the range at offset, or zero for any.
func (o *Options) port(i, offset int) int {
	if o.HTTPPort == 0 {
		return 0
	}
	return o.HTTPPort + offset + i
}

// EdgePorts are those just below the first validator's, or zero for any.
func (o *Options) EdgePorts() (http, grpc int) { return o.port(-1, 0), o.port(-1, grpcOffset) }
