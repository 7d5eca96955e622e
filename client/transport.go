package client

import (
	"context"
	"net/netip"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

// Transport reaches one endpoint. It never retries, and is safe for concurrent
// use. An error is an *api.Error if the validator gave it, and wraps
// ErrUnreachable if nothing was sent. An epoch is zero if the answer had none.
// Each request names the log that LogOf gives for its context, and Write the epoch that EpochOf gives. Read and Tail show what BearerOf gives.
type Transport interface {
	Info(ctx context.Context) (api.Info, error)
	Write(ctx context.Context, writes []api.Write) (results []api.Result, epoch uint64, err error)
	WriteOrdered(ctx context.Context, order api.Order, writes []api.Write) (results []api.Result, epoch uint64, err error)
	Read(ctx context.Context, query Query) (page api.Page, epoch uint64, err error)
	Lookup(ctx context.Context, gateway string, id api.ID) (record api.Record, epoch uint64, err error)
	LookupOwn(ctx context.Context, request api.OwnLookup) (record api.Record, epoch uint64, err error)
	CheckIn(ctx context.Context, request api.CheckIn) (result api.CheckInResult, epoch uint64, err error)
	// Tail delivers pages until something fails, deliver included, and returns that
	// error. Without a filter, a page need only have its Records and its Cursor.
	Tail(ctx context.Context, query Query, deliver func(page api.Page, epoch uint64) error) error
	Close() error
}

// NamedTransport is a Transport whose endpoint may be a name. The client then looks
// that up itself, and takes each of its addresses for an endpoint.
type NamedTransport interface {
	Transport
	// String is the endpoint as it was given.
	String() string
	// Host is the name, or "" if there is none to look up.
	Host() string
	// At returns a Transport to one of the name's so many addresses.
	At(address netip.Addr, among int) (Transport, error)
}

// LogOf returns what a Transport sends as api.HeaderLog, or "" for nothing.
func LogOf(ctx context.Context) string { return endpoint.LogOf(ctx) }

// EpochOf returns what a Transport sends as api.HeaderEpoch, or "" for nothing.
func EpochOf(ctx context.Context) string { return endpoint.EpochOf(ctx) }
