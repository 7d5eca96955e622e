// Package service is the core that the HTTP and gRPC front ends share.
package service

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/ingress"
)

// Identity is what a validator or an edge says of itself.
type Identity interface {
	// Info returns a zero LogID until the validator has a log.
	Info() api.Info
	// Healthy is false while the process is stuck, and should be restarted.
	Healthy() bool
	Ready() bool
}

// Service is one validator, as its clients see it. Every method is safe for
// concurrent use, and every error is an *api.Error.
type Service interface {
	Identity
	Consumers
	Status() api.Status
	// ShortStatus reports whether nobody may have more than a Short status, and if so returns that.
	ShortStatus() (short api.Status, only bool)
	// CheckIn checks every field of the request, and its signature in place of a token.
	CheckIn(ctx context.Context, request *api.CheckIn) (api.CheckInResult, error)
	ForgetOutbox(ctx context.Context, request api.ForgetOutbox) (api.GatewayOutbox, error)
	// Outbox returns a gateway's latest reports of the writes that wait with it, whichever validators took them.
	Outbox(ctx context.Context, gateway string) (api.GatewayOutbox, error)
	// Unsettled lists the gateways, after a number, that may still hold a transfer from before a deadline.
	Unsettled(ctx context.Context, deadline time.Time, after uint32) (api.UnsettledPage, error)
	// Members lists the client ports of the validators in reach. It fails unless this one is Ready.
	Members(ctx context.Context) ([]api.Member, error)

	// SubmitRequest checks every field of the writes, verifies their signatures on the caller's goroutine and fills
	// in the results. It keeps nothing of the writes after it returns. It calls Done exactly once, within the write
	// timeout: before it returns if nothing was accepted, and otherwise from a goroutine that Done must not block.
	// It appends to settled, in rising order, the indexes of the results that may be read before then.
	SubmitRequest(r Request, settled []int32) []int32
	// SubmitGroup is SubmitRequest for each of a few small, unordered requests, whose writes are all
	// Registered. It never waits, so the caller must share the cores with other work.
	SubmitGroup(requests []Request)
	// Registered reports whether the validator already knows a write's gateway and key.
	Registered(w *api.Write) bool

	// Await returns once a read may go ahead. With minPosition zero that is when
	// the validator has applied every write acknowledged before the call;
	// otherwise when it has applied minPosition. It gives up after a few seconds.
	Await(ctx context.Context, minPosition uint64) error
	// Seek returns the position at which a filtered read starts: from, or 1 for zero, since
	// it must answer for trimmed records too. It fails if the filter's gateway is unknown.
	Seek(from uint64, filter api.Filter) (start uint64, err error)
	// Scan visits the applied records that a filter picks, in order from a position, or
	// from the oldest if that is zero: at most limit, and about api.MaxPageBytes. Its work
	// is bounded, so it may find none. The Record and its bytes are valid only during the
	// visit. The page that it returns has no Records, and counts no undated record before the last visited.
	Scan(from uint64, limit int, filter api.Filter, visit func(*api.Record)) (api.Page, error)
	// Lookup finds a write by its ID, and does its own waiting. With a minPosition
	// it answers locally if it has the write; it reports api.NotFound only after
	// a linearizable read.
	Lookup(ctx context.Context, gateway string, id api.ID, minPosition uint64) (api.Record, error)
	// LookupOwn is a linearizable Lookup that checks every field of the request, and
	// its signature in place of a token.
	LookupOwn(ctx context.Context, request *api.OwnLookup) (api.Record, error)
	// Applied returns the last position applied, and a channel that is closed once
	// there is a later one.
	Applied() (last uint64, more <-chan struct{})
	// End returns the cursor of the last position applied.
	End() api.Cursor

	// Authorize checks a bearer token against the role that a request needs.
	Authorize(token string, need api.Role) error
	// Admit checks a gateway's pass, which is good only for a feed.Request.
	Admit(pass *api.Pass) (*Owner, error)
	// MayProfile refuses where a token that has been removed could still look valid.
	MayProfile(ctx context.Context) error
	Admin(ctx context.Context, command *api.Command, caller Caller) (api.CommandResult, error)
	// Gateways lists up to limit gateways after a cursor, or the named one alone.
	Gateways(ctx context.Context, name string, after uint32, limit int) (api.GatewayPage, error)
	// MatchGateways checks the request's fields too.
	MatchGateways(ctx context.Context, match *api.GatewayMatch) (api.GatewayPage, error)
	// Fetch answers one request of a backup.
	Fetch(ctx context.Context, request []byte) ([]byte, error)
	// SetFaults reports api.NotFound unless the cluster was founded as a lab.
	SetFaults(faults api.Faults) error
}

// Request is the arguments of one Submit.
type Request = ingress.Request

// Caller is who sent a command.
type Caller struct {
	Token string
	// Ticket is empty or api.NewTicket in a request for one.
	Ticket string
}
