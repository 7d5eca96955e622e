// Package validator is all that a running node does for its clients: reads, commands, leases and the archive.
package validator

import (
	"context"
	"sync/atomic"
	"time"

	"filippo.io/age"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/signature"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/validator/confirm"
	"github.com/weirlog/weir/internal/validator/spare"
)

// Options is what a Service needs of its host.
type Options struct {
	// Turning reports whether the node's loop is.
	Turning func() bool
	Checks  interface {
		Wait(verifications int) time.Duration
		Run(verifications []*signature.Verification, hasTurn bool)
	}
	OpenBucket          bucket.Opener
	Identities          []age.Identity
	FoundingTokenSHA256 []byte
	OutboxTurn          time.Duration
	// These are nil outside a lab.
	LabColdBytes func() int64
	LabFaults    func(api.Faults)
}

// Service is service.Service over a running node. What it reads of the node's State may be
// behind, so whatever depends on current knowledge takes a confirm.State or a confirm.Log.
type Service struct {
	Options
	*reader.Reader
	node            *node.Node
	gate            *confirm.Gate
	finding         finding
	spare           *spare.Disk
	spareLink       *spare.Link
	ownLookups      lookupBudget
	history         *archive.History
	findingArchived finding
	archiveLag      archive.Lag
	lagTimes        atomic.Pointer[lagTimes]
	backupReports   atomic.Int32 // under way
}

// New serves the gate's node. Downloads from the archive end with ctx.
func New(ctx context.Context, gate *confirm.Gate, options Options) *Service {
	v := &Service{Options: options, Reader: gate.Node.Reader, node: gate.Node, gate: gate}
	v.rationQuestions()
	v.readHistory(ctx)
	return v
}

var errStopping = hint.Errorf(api.CatchingUp, hint.Election, "the validator is stopping, or the request was cancelled")

func (v *Service) Info() api.Info { return v.node.Info() }
func (v *Service) Ready() bool    { return v.gate.Ready() }
func (v *Service) Healthy() bool  { return v.Turning() }

func (v *Service) Status() api.Status {
	status, ok := call.Get(context.Background(), v.gate.Loop, v.node.Status)
	if !ok {
		return api.Status{Info: v.Info(), Waiting: "it is stopping"}
	}
	status.Ingress = v.node.Ingress.Status()
	status.Archive, status.KeysSuspended = v.archiveStatus(), v.node.State.Cluster().GetKeysSuspended()
	status.Consumers = v.describeConsumers(v.node.State.Consumers(), v.End(), false)
	status.Problems = status.FindProblems()
	return status
}

func (v *Service) SubmitRequest(r service.Request, settled []int32) []int32 {
	return v.node.Ingress.SubmitRequest(r, settled)
}

func (v *Service) SubmitGroup(requests []service.Request) { v.node.Ingress.SubmitGroup(requests) }
func (v *Service) Registered(w *api.Write) bool           { return v.node.Ingress.Registered(w) }

func (v *Service) SetFaults(faults api.Faults) error {
	if v.LabFaults == nil {
		return api.Errorf(api.NotFound, "this cluster is not a lab, and has no fault hooks")
	}
	v.LabFaults(faults)
	return nil
}
