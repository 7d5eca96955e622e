package server

import (
	"context"
	"sync/atomic"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/operator/archive"
	"github.com/weirlog/weir/internal/protocol/node"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/server/cpu"
	"github.com/weirlog/weir/internal/server/spare"
)

// validator is service.Service over a running node.
type validator struct {
	*loop
	*reader.Reader
	intake          *cpu.Intake
	stages          metrics.Stages
	foundingToken   []byte
	tokens          tokenList
	finding         finding
	spare           *spare.Disk
	spareLink       *spare.Link
	labColdBytes    func() int64 // nil outside a lab
	ownLookups      lookupBudget
	checks          *cpu.Checks
	history         *archive.History
	findingArchived finding
	archiveLag      archive.Lag
	lagTimes        atomic.Pointer[lagTimes]
	backupReports   atomic.Int32     // under way
	archiveKeys     node.ArchiveKeys // only for the loop
	setFaults       func(api.Faults) // nil outside a lab
}

var errStopping = hint.Errorf(api.CatchingUp, hint.Election, "the validator is stopping, or the request was cancelled")

func (v *validator) Info() api.Info { return v.node.Info() }
func (v *validator) Ready() bool    { return v.node.Ingress.Ready() && v.Healthy() }

func (v *validator) Status() api.Status {
	status, ok := ask(context.Background(), v.loop, func(answer func(api.Status)) { answer(v.node.Status()) })
	if !ok {
		return api.Status{Info: v.Info(), Waiting: "it is stopping"}
	}
	status.Ingress = v.node.Ingress.Status()
	status.Archive, status.KeysSuspended = v.archiveStatus(), v.node.State.Cluster().GetKeysSuspended()
	status.Consumers = v.describeConsumers(v.node.State.Consumers(), v.End(), false)
	status.Problems = status.FindProblems()
	return status
}

func (v *validator) SubmitRequest(r service.Request, settled []int32) []int32 {
	return v.node.Ingress.SubmitRequest(r, settled)
}

func (v *validator) SubmitGroup(requests []service.Request) { v.node.Ingress.SubmitGroup(requests) }
func (v *validator) Registered(w *api.Write) bool           { return v.node.Ingress.Registered(w) }
