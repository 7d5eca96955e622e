package server

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/server/cpu"
)

const (
	readWait = 3 * time.Second
	// refreshWait is short, as a write is waiting to hear that its gateway is unknown.
	refreshWait = 500 * time.Millisecond
)

// validator is service.Service over a running node.
type validator struct {
	*loop
	*reader.Reader
	door          *cpu.Door
	foundingToken []byte
	tokens        tokenList
	ownLookups    lookupBudget
	runChecks     func(count int, check func(i int)) (fullness float64)
	setFaults     func(api.Faults) // nil outside a lab
}

var errStopping = &api.Error{Reason: api.CatchingUp, Message: "the validator is stopping, or the request was cancelled", RetryAfterMS: 200}

func (v *validator) Info() api.Info { return v.node.Info() }
func (v *validator) Ready() bool    { return v.node.Ingress.Ready() && v.Healthy() }

func (v *validator) Status() api.Status {
	status, ok := ask(context.Background(), v.loop, func(answer func(api.Status)) { answer(v.node.Status()) })
	if !ok {
		return api.Status{Info: v.Info(), Waiting: "it is stopping"}
	}
	return status
}

func (v *validator) Submit(writes []api.Write, results []api.Result, done func()) {
	v.node.Ingress.Submit(writes, results, done)
}

func (v *validator) SubmitOrdered(order api.Order, writes []api.Write, results []api.Result, done func()) {
	v.node.Ingress.SubmitOrdered(order, writes, results, done)
}

func (l *loop) barrier(ctx context.Context, wait time.Duration) bool {
	current, _ := ask(ctx, l, func(answer func(bool)) { l.node.Barrier(wait, answer) })
	return current
}

func (l *loop) refresh() bool {
	return l.node.Current() && l.barrier(context.Background(), refreshWait)
}

func (v *validator) Await(ctx context.Context, minPosition uint64) error {
	if err := v.mayRead(); err != nil {
		return err
	}
	if minPosition == 0 {
		if v.barrier(ctx, readWait) {
			return nil
		}
		if v.Ready() {
			return &api.Error{Reason: api.CatchingUp, Message: "this validator is behind the cluster; ask another", RetryAfterMS: 500}
		}
		return &api.Error{Reason: api.NoLeader, RetryAfterMS: 500,
			Message: "this validator cannot confirm with a leader that it is current; ask another, or name a min_position"}
	}
	ctx, cancel := context.WithTimeout(ctx, readWait)
	defer cancel()
	for {
		last, more := v.Applied()
		if last >= minPosition {
			return nil
		}
		select {
		case <-more:
		case <-ctx.Done():
			failure := api.Errorf(api.CatchingUp, "this validator has applied only through position %d", last)
			failure.RetryAfterMS = 500
			return failure
		}
	}
}

func (v *validator) Lookup(ctx context.Context, gateway string, id api.ID, minPosition uint64) (api.Record, error) {
	if minPosition != 0 {
		if err := v.Await(ctx, minPosition); err != nil {
			return api.Record{}, err
		}
		if found, ok, err := v.Reader.Lookup(gateway, id); ok || err != nil {
			return found, err
		}
	}
	if err := v.Await(ctx, 0); err != nil {
		return api.Record{}, err
	}
	return v.lookupCurrent(gateway, id)
}

// lookupCurrent is for a caller that has passed a read barrier.
func (v *validator) lookupCurrent(gateway string, id api.ID) (api.Record, error) {
	found, ok, err := v.Reader.Lookup(gateway, id)
	switch {
	case ok || err != nil:
		return found, err
	case v.node.State.Gateways.ByName(gateway) == nil:
		return found, reader.ErrUnknownGateway
	}
	return found, api.Errorf(api.NotFound, "no write with this gateway and ID has committed so far; an attempt whose "+
		"outcome was unknown still may, so send it again under this ID for a final answer")
}

func (v *validator) Authorize(token string, need api.Role) error {
	role, ok := v.roleOf(token)
	if !ok && token != "" {
		// The token may be new, so only current knowledge may call it wrong.
		current := v.refresh()
		if role, ok = v.roleOf(token); !ok && !current {
			return &api.Error{Reason: api.CatchingUp, RetryAfterMS: 500,
				Message: "this validator does not know the token, and cannot confirm that its list is current"}
		}
	}
	switch {
	case !ok:
		return api.Errorf(api.Unauthorized, "this needs a valid bearer token")
	case need == api.RoleAdmin && role != api.RoleAdmin:
		return api.Errorf(api.Forbidden, "this needs an admin token")
	}
	return nil
}

// roleOf knows only the founding token until there is a log.
func (v *validator) roleOf(token string) (api.Role, bool) {
	if v.node.State.Cluster() != nil {
		return v.node.State.RoleOf(token)
	}
	hash := sha256.Sum256([]byte(token))
	return api.RoleAdmin, subtle.ConstantTimeCompare(hash[:], v.foundingToken) == 1
}

func (v *validator) Gateways(ctx context.Context, name string, after uint32, limit int) (api.GatewayPage, error) {
	page, registry := api.GatewayPage{Gateways: []api.Gateway{}}, &v.node.State.Gateways
	if err := v.Await(ctx, 0); err != nil {
		return page, err
	}
	if name != "" {
		g := registry.ByName(name)
		if g == nil {
			return page, api.Errorf(api.NotFound, "no gateway of this name is registered")
		}
		page.Gateways = append(page.Gateways, g.Public())
		return page, nil
	}
	for g := registry.ByNumber(after + 1); g != nil; g = registry.ByNumber(g.Number + 1) {
		if len(page.Gateways) == limit {
			page.Next = g.Number - 1
			break
		}
		page.Gateways = append(page.Gateways, g.Public())
	}
	return page, nil
}

func (v *validator) MatchGateways(ctx context.Context, match *api.GatewayMatch) (page api.GatewayPage, err error) {
	if err = v.Await(ctx, 0); err == nil {
		page.Gateways, err = v.node.State.Gateways.Match(match)
	}
	return page, err
}

func (v *validator) Fetch(ctx context.Context, encoded []byte) ([]byte, error) {
	if err := v.mayRead(); err != nil {
		return nil, err
	}
	var request wire.Fetch
	if err := proto.Unmarshal(encoded, &request); err != nil {
		return nil, api.Errorf(api.Malformed, "this is no request of a backup: %v", err)
	}
	if request.Piece == wire.Fetch_CHECKPOINT {
		// A backup holds all that was acknowledged before it began.
		if err := v.Await(ctx, 0); err != nil {
			return nil, err
		}
	}
	fetched, ok := ask(ctx, v.loop, func(answer func(*wire.Fetched)) { v.node.Serve(&request, answer) })
	if !ok {
		return nil, errStopping
	}
	return proto.Marshal(fetched)
}

func (v *validator) SetFaults(faults api.Faults) error {
	if v.setFaults == nil {
		return api.Errorf(api.NotFound, "this cluster is not a lab, and has no fault hooks")
	}
	v.setFaults(faults)
	return nil
}
