// Package servicetest is the one fake validator: a service.Service in memory, for
// testing the front ends, the bench and the outbox.
package servicetest

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
)

// What a Fake accepts and reports.
const (
	ReadToken  = "read-secret"
	AdminToken = "admin-secret"
	Epoch      = 7
)

var logID = uuid.MustParse("6f1d2c3b-4a59-4687-9a0b-1c2d3e4f5a6b")

// Fake commits every well-formed write at once, and checks no signature.
type Fake struct {
	// Answer, if set, is the result of every write, and nothing is stored.
	Answer atomic.Pointer[api.Result]
	// Failure, if set, fails every read and command.
	Failure atomic.Pointer[api.Error]
	// Revoked makes every token unknown.
	Revoked atomic.Bool
	// Stuck makes Healthy false.
	Stuck atomic.Bool
	// Order is that of the last ordered request.
	Order atomic.Pointer[api.Order]
	// OnSubmit, if set before serving begins, runs at the start of Submit.
	OnSubmit func()
	// OncePerID, if set before serving begins, answers a taken ID as a real log does.
	OncePerID bool
	// Date gives a new record its time.
	Date func(position uint64) api.Time
	// Grouped counts the requests that came by SubmitGroup.
	Grouped atomic.Int64

	// turn takes writes one at a time.
	turn  sync.Mutex
	judge func(api.Write) api.Result

	mu        sync.RWMutex
	records   []api.Record
	positions map[writeKey]uint64
	backedUp  *uint64
	trimmed   uint64
	more      chan struct{}
	// held is not nil while answers are held back.
	held []func()
}

var _ service.Service = (*Fake)(nil)

// New returns a Fake with an empty log.
func New() *Fake {
	return &Fake{Date: TimeOf, positions: map[writeKey]uint64{}, more: make(chan struct{})}
}

// Writes returns n distinct writes with random payloads of one size.
func Writes(n, payloadBytes int) []api.Write {
	random := rand.NewChaCha8([32]byte{})
	writes := make([]api.Write, n)
	for i := range writes {
		data := make([]byte, api.SignatureBytes+payloadBytes)
		_, _ = random.Read(data) // never fails
		writes[i] = api.Write{Gateway: "shop-17", Signature: data[:api.SignatureBytes], Payload: data[api.SignatureBytes:]}
		binary.BigEndian.PutUint64(writes[i].ID[8:], uint64(i+1))
	}
	return writes
}

// Hold delays the answers to writes until release is called.
func (f *Fake) Hold() (release func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.held = []func(){}
	return func() {
		f.mu.Lock()
		held := f.held
		f.held = nil
		f.mu.Unlock()
		for _, done := range held {
			done()
		}
	}
}

// SubmitRequest implements service.Service. It only notes the order. Whatever does not commit is settled at once.
func (f *Fake) SubmitRequest(r service.Request, settled []int32) []int32 {
	if r.Order != nil {
		f.Order.Store(new(*r.Order))
	}
	f.judgeAll(r.Writes, r.Results)
	for i := range r.Results {
		if r.Results[i].Outcome != api.Committed {
			settled = append(settled, int32(i))
		}
	}
	f.finish(r.Done)
	return settled
}

// Submit is SubmitRequest for an unordered request.
func (f *Fake) Submit(writes []api.Write, results []api.Result, done func()) {
	f.judgeAll(writes, results)
	f.finish(done)
}

func (f *Fake) judgeAll(writes []api.Write, results []api.Result) {
	if f.OnSubmit != nil {
		f.OnSubmit()
	}
	answer := f.Answer.Load()
	for i := range writes {
		if answer != nil {
			results[i] = *answer
		} else {
			results[i] = f.take(writes[i])
		}
	}
}

func (f *Fake) finish(done func()) {
	f.mu.Lock()
	holding := f.held != nil && f.Answer.Load() == nil
	if holding {
		f.held = append(f.held, done)
	}
	f.mu.Unlock()
	if !holding {
		done()
	}
}

func (f *Fake) failure() error {
	if err := f.Failure.Load(); err != nil {
		return err
	}
	return nil
}

// Info implements service.Service.
func (f *Fake) Info() api.Info {
	return api.Info{LogID: logID, Epoch: Epoch, Signatures: api.Ed25519, Validator: "v1", Version: "test"}
}

// Status implements service.Service.
func (f *Fake) Status() api.Status {
	return api.Status{
		Info: f.Info(), Phase: api.PhaseLeader, Ready: f.Ready(), Leader: "v1", LastPosition: uint64(len(f.Records())),
		Ingress:    api.IngressStatus{Failed: map[api.Reason]uint64{api.OverShare: 3}, MostRefused: []api.RefusedGateway{{Name: "shop-17"}}},
		Validators: []api.PeerStatus{{Name: "v1", Voter: true, Reachable: true}, {Name: "v2", Lag: 12}},
		Outboxes:   &api.OutboxStatus{OutboxTotals: api.OutboxTotals{Waiting: shop.Waiting, Gateways: 1}, Largest: []api.GatewayOutbox{shop}},
		Format:     &api.FormatStatus{Level: 1, Newest: 2, WaitsFor: []string{"v2"}},
	}
}

var shop = api.GatewayOutbox{Name: "shop-17", Reported: true, Waiting: 120, OldestSeconds: 3.4}

// ShortStatus implements service.Service.
func (f *Fake) ShortStatus() (api.Status, bool) { return api.Status{}, false }

// CheckIn implements service.Service.
func (f *Fake) CheckIn(_ context.Context, request *api.CheckIn) (api.CheckInResult, error) {
	last, _ := f.Applied()
	return api.CheckInResult{Time: api.TimeOf(time.Now().UnixMilli()), Last: last, LatestUS: request.TimeUS}, nil
}

// ForgetOutbox implements service.Service.
func (f *Fake) ForgetOutbox(ctx context.Context, request api.ForgetOutbox) (api.GatewayOutbox, error) {
	return f.Outbox(ctx, request.Gateway)
}

// Outbox implements service.Service.
func (f *Fake) Outbox(_ context.Context, gateway string) (api.GatewayOutbox, error) {
	if gateway != shop.Name {
		return api.GatewayOutbox{}, api.Errorf(api.NotFound, "no gateway of this name is registered")
	}
	return shop, f.failure()
}

// Unsettled implements service.Service.
func (f *Fake) Unsettled(context.Context, time.Time, uint32) (api.UnsettledPage, error) {
	return api.UnsettledPage{Gateways: []api.GatewayOutbox{shop}, KnownSeconds: 60}, f.failure()
}

// Healthy implements service.Service.
func (f *Fake) Healthy() bool { return !f.Stuck.Load() }

// Ready implements service.Service.
func (f *Fake) Ready() bool { return f.failure() == nil }

// Await implements service.Service.
func (f *Fake) Await(_ context.Context, minPosition uint64) error {
	if last, _ := f.Applied(); minPosition > last {
		return api.Errorf(api.CatchingUp, "position %d is not applied here yet", minPosition)
	}
	return f.failure()
}

// Seek implements service.Service. It skips nothing.
func (f *Fake) Seek(from uint64, _ api.Filter) (uint64, error) { return max(from, 1), nil }

// Scan implements service.Service. It looks at limit records, whether or not they match.
func (f *Fake) Scan(from uint64, limit int, filter api.Filter, visit func(*api.Record)) (api.Page, error) {
	f.mu.RLock()
	records, first := f.records, f.trimmed+1
	f.mu.RUnlock()
	if from == 0 {
		from = first
	}
	if from < first {
		return api.Page{}, &api.Error{Reason: api.Trimmed, Message: "those records were trimmed", FirstPosition: first}
	}
	page := api.Page{Next: from, Last: uint64(len(records))}
	for ; page.Next <= page.Last && page.Next-from < uint64(limit); page.Next++ {
		r := &records[page.Next-1]
		switch picked, undated := filter.TestTimes(r.Time, r.ID); {
		case filter.Gateway != "" && filter.Gateway != r.Gateway:
		case picked && page.Undated > 0:
			return page, nil
		case picked:
			visit(r)
		case undated:
			page.Undated++
		}
	}
	return page, nil
}

// TimeOf is the time that a Fake gives to the record at a position.
func TimeOf(position uint64) api.Time { return api.TimeOf(1_896_000_000_000 + int64(position)) }

// Lookup implements service.Service.
func (f *Fake) Lookup(ctx context.Context, gateway string, id api.ID, minPosition uint64) (api.Record, error) {
	if err := f.Await(ctx, minPosition); err != nil {
		return api.Record{}, err
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	if position := f.positions[writeKey{gateway, id}]; position != 0 {
		found := f.records[position-1]
		found.BackedUp = f.backedUp
		return found, nil
	}
	return api.Record{}, api.Errorf(api.NotFound, "no such write")
}

// LookupOwn implements service.Service.
func (f *Fake) LookupOwn(ctx context.Context, request *api.OwnLookup) (api.Record, error) {
	return f.Lookup(ctx, request.Gateway, request.ID, 0)
}

// Applied implements service.Service.
func (f *Fake) Applied() (last uint64, more <-chan struct{}) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return uint64(len(f.records)), f.more
}

// End implements service.Service.
func (f *Fake) End() api.Cursor {
	last, _ := f.Applied()
	return api.Cursor{Log: logID, Epoch: Epoch, Term: 1, Position: last}
}

// MayProfile implements service.Service.
func (f *Fake) MayProfile(context.Context) error { return nil }

// Authorize implements service.Service.
func (f *Fake) Authorize(token string, need api.Role) error {
	switch {
	case f.Revoked.Load(), token != ReadToken && token != AdminToken:
		return api.Errorf(api.Unauthorized, "unknown token")
	case token == ReadToken:
		return api.RoleRead.Check(need)
	}
	return nil
}

// Admit implements service.Service. It checks no signature.
func (f *Fake) Admit(pass *api.Pass) (*service.Owner, error) {
	return &service.Owner{Gateway: pass.Gateway, Recheck: func() error { return f.Authorize(ReadToken, api.RoleRead) }}, pass.CheckTime(time.Now())
}

// Admin implements service.Service. Its key version counts the gateways added.
func (f *Fake) Admin(_ context.Context, command *api.Command, _ service.Caller) (api.CommandResult, error) {
	return api.CommandResult{Message: "done", KeyVersion: uint32(len(command.AddGateways))}, f.failure()
}

// Gateways implements service.Service. It echoes its arguments.
func (f *Fake) Gateways(_ context.Context, name string, after uint32, limit int) (api.GatewayPage, error) {
	page := api.GatewayPage{Next: after + uint32(limit)}
	if name != "" {
		page.Gateways = []api.Gateway{{Name: name, Weight: 1, Keys: [][]byte{make([]byte, api.KeyBytes)}}}
	}
	return page, f.failure()
}

// MatchGateways implements service.Service. It finds none.
func (f *Fake) MatchGateways(context.Context, *api.GatewayMatch) (api.GatewayPage, error) {
	return api.GatewayPage{Gateways: []api.Gateway{}}, f.failure()
}

// Fetch implements service.Service. It echoes the request.
func (f *Fake) Fetch(_ context.Context, request []byte) ([]byte, error) { return request, f.failure() }

// SetFaults implements service.Service.
func (f *Fake) SetFaults(api.Faults) error { return f.failure() }

// SubmitGroup implements service.Service.
func (f *Fake) SubmitGroup(requests []service.Request) {
	f.Grouped.Add(int64(len(requests)))
	for _, r := range requests {
		f.Submit(r.Writes, r.Results, r.Done)
	}
}

// Registered implements service.Service.
func (*Fake) Registered(w *api.Write) bool { return api.ValidName(w.Gateway) }

// Members implements service.Service. It knows of none.
func (f *Fake) Members(context.Context) ([]api.Member, error) { return []api.Member{}, f.failure() }
