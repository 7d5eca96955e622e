// Package ingress is a validator's front half: it admits or refuses each write
// at once, verifies it, forwards it to the leader and answers it. It never
// sends a write twice; only gateways retry.
package ingress

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/serial"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/outboxes"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/signature"
	"github.com/weirlog/weir/internal/storage/record"
)

// Options connects an Ingress to its validator.
type Options struct {
	State   *state.State
	Random  *rand.Rand // the ingress's own
	Now     func() time.Time
	Timings host.Timings
	// Send must not block.
	Send func(peer string, lane wire.Lane, m *wire.Message)
	// Wake asks for a call of Advance soon. It must not block.
	Wake func()
	// Go packs a Forward on a worker.
	Go func(work func())
	// AreNew is the local ID index's.
	AreNew func(heads []record.Head, isNew []bool)
	// PackBytes is the least that is packed here. Zero means the default.
	PackBytes int
	// Refresh waits briefly until the state is known to be current, and reports
	// whether it is. Submit calls it before it says that a gateway or key is unknown.
	Refresh func() bool
	// RunChecks is cpu.Checks.Run. Submit calls it for real signatures only.
	RunChecks func(verifications []*signature.Verification, hasTurn bool)
	// AwaitTurn and CheckWait are those of cpu.Checks. Nil means that checks never wait.
	AwaitTurn func(verifications int)
	CheckWait func(verifications int) time.Duration
	// OnOutboxReports must not block. It is given the time at which their request came.
	OnOutboxReports func(at time.Time, reports []outboxes.Report)
	// CoreWait is how long requests are waiting for a core before Submit. Nil means never.
	CoreWait func() time.Duration
}

// Ingress is shared between the goroutines that call Submit or Committed,
// and one of its own, which calls the rest. They all wait for each other's steps, so the validator's loop calls none.
type Ingress struct {
	Options
	packsLately atomic.Bool
	repeaters   repeaters

	steps   serial.Steps // guards the rest
	gate    *flow.Gate
	repeats flow.Repeats
	session *session // nil while there is none
	// refusalReason is why writes are refused while there is no session.
	refusalReason api.Reason
	refusalScope  api.Scope
	chainEnds     chainEnds
	sequences     sequences
	// behind is set while the local log is too old to charge gateways from.
	behind bool
	// charged has the positions whose gateways have been.
	charged chargedPositions
	// refusing is set while new writes are refused even though there is a session.
	refusing bool
	// unresolved was held when the last session died. It counts until a leader
	// says what is left of it.
	unresolved  record.Amount
	attempts    attempts
	opening     opening
	lastGrant   *wire.Grant
	lastGrantAt time.Time
	checks      checkLoad
	tally       tally
	finished    []*request    // to call once the step is over
	advanced    []*request    // with results for their onPart
	charges     []flow.Charge // Committed's
	numbers     []uint32      // of gateways to prefetch
	spares      spares
	// sendsOtherIDs holds, by gateway, the last sources of reports that screenOldOutbox has cleared.
	sendsOtherIDs map[uint32][]uint32
}

// request is one call of Submit that has accepted writes.
type request struct {
	results       []api.Result
	unanswered    int
	deadline      time.Time
	done          func()
	onPart        func([]int32)
	known         []int32 // since the last onPart
	outboxReports []outboxes.Report
	favour        float64 // of the outbox that has sent it, if it is ordered
}

// New returns an Ingress that refuses everything until it has a session.
func New(o Options) *Ingress {
	o.PackBytes = cmp.Or(o.PackBytes, defaultPackBytes)
	gate := flow.NewGate(o.Random)
	return &Ingress{
		Options: o, gate: gate, repeats: flow.NewRepeats(gate), refusalReason: api.CatchingUp, refusalScope: api.ScopeValidator,
		sendsOtherIDs: map[uint32][]uint32{}, attempts: newAttempts(),
	}
}

// answering runs a step, and then completes the requests that it has finished.
func (in *Ingress) answering(step func()) {
	var finished []*request
	in.steps.Do(func() {
		step()
		in.tellParts()
		finished, in.finished = in.finished, nil
	})
	for _, r := range finished {
		in.passOutboxReports(r)
		r.done()
	}
}

func (in *Ingress) tellParts() {
	for _, r := range in.advanced {
		if r.unanswered > 0 {
			r.onPart(r.known)
		}
		r.known = r.known[:0]
	}
	in.advanced = nil
}
