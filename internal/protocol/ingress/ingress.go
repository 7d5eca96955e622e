// Package ingress is a validator's front half: it admits or refuses each write
// at once, verifies it, forwards it to the leader and answers it. It never
// sends a write twice; only gateways retry.
package ingress

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/outboxes"
	"github.com/weirlog/weir/internal/protocol/peers"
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
	// FindCopy returns the position of an applied record with the same ID and content, or else zero, as when it
	// cannot tell. It may read the disk, so GoLookUp runs it on a worker. Both may be nil.
	FindCopy func(r *record.Record) (position uint64)
	GoLookUp func(work func())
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
	// DeadlineTime is the time of day by which deadlines pass. It is called only if a gateway has had one.
	DeadlineTime func() time.Time
}

// Ingress is shared between the goroutines that call Submit or Committed,
// and one of its own, which calls the rest. They all wait for each other's short steps, so the validator's loop calls none.
type Ingress struct {
	Options
	packsLately atomic.Bool
	searches    atomic.Int32 // that workers have
	repeaters   repeaters
	due         dueCharges
	// These belong to the ingress's own goroutine.
	answers []answer
	waits   waits

	mu      sync.Mutex // is held for each step, and guards the rest
	gate    *flow.Gate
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
	pauses      peers.Pauses
	checks      checkLoad
	tally       tally
	spares      spares
	// sendsOtherIDs holds, by gateway, the last sources of reports that screenOldOutbox has cleared.
	sendsOtherIDs map[uint32][]uint32
}

// New returns an Ingress that refuses everything until it has a session.
func New(o Options) *Ingress {
	o.PackBytes = cmp.Or(o.PackBytes, defaultPackBytes)
	return &Ingress{
		Options: o, gate: flow.NewGate(o.Random), refusalReason: api.CatchingUp, refusalScope: api.ScopeValidator,
		sendsOtherIDs: map[uint32][]uint32{}, attempts: attempts{attemptTable: newAttemptTable()},
	}
}

// step runs work that needs the ingress to itself. Every request waits for it, so it must do little for each write.
func (in *Ingress) step(work func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	work()
	in.gate.LetGo()
}
