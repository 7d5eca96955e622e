//go:build extras

package conformance

import (
	"time"

	"github.com/weirlog/weir/api"
)

// A driver holds one client. It answers one request at a time, the first of
// which is opOpen. Outside Go, both travel as one line of JSON each. An entry with
// the ID and payload of one that it has had before is that same object.
type driver func(request) response

type op string

const (
	opOpen        op = "open"
	opWrite       op = "write"
	opTryWrite    op = "try_write"
	opRead        op = "read"
	opLookup      op = "lookup"
	opTail        op = "tail"   // until it has Limit records
	opFollow      op = "follow" // a tail by pages, until one says that the log ends
	opAcceptEpoch op = "accept_epoch"
	opKeptThrough op = "kept_through" // answered in Last

	opWriteOrdered    op = "write_ordered"
	opTryWriteOrdered op = "try_write_ordered"
	opLookupOwn       op = "lookup_own"

	opVerify op = "verify" // the record with an ID, after giving it the payload of the first entry if there is one

	opJoin op = "join" // answers for the oldest call that was made in the Background

	// opCrowd has many tasks write and read through the client, each as the manual says, until
	// opDisperse. It answers with every entry that was written, and with each reader's view.
	opCrowd    op = "crowd"
	opDisperse op = "disperse"
)

type request struct {
	Op         op    `json:"op"`
	DeadlineMS int64 `json:"deadline_ms"`
	// Background has the call go on beside later ones, and is answered at once.
	Background bool `json:"background,omitempty"`

	Endpoints []string  `json:"endpoints,omitempty"`
	GRPC      []string  `json:"-"` // for the Go client only
	Token     string    `json:"token,omitempty"`
	CAFile    string    `json:"ca_file,omitempty"`
	KeyFile   string    `json:"key_file,omitempty"`
	LogID     api.LogID `json:"log_id,omitzero"`
	Epoch     uint64    `json:"epoch,omitempty"`
	TimeoutMS int64     `json:"timeout_ms,omitempty"`
	// MaxConnections is for a client that has such a limit.
	MaxConnections int `json:"-"`

	Entries     []entry    `json:"entries,omitempty"`
	Cursor      api.Cursor `json:"cursor,omitzero"`
	From        uint64     `json:"from,omitempty"`
	Limit       int        `json:"limit,omitempty"`
	MinPosition uint64     `json:"min_position,omitempty"`
	ID          api.ID     `json:"id,omitzero"`
	// These are the filter of an opRead or an opFollow.
	Gateway      string    `json:"gateway,omitempty"`
	CreatedSince time.Time `json:"created_since,omitzero"`
	Undated      string    `json:"undated,omitempty"`
}

type entry struct {
	ID        api.ID     `json:"id,omitzero"`
	Payload   []byte     `json:"payload"`
	Legs      [][]byte   `json:"legs,omitempty"`
	InDoubt   bool       `json:"in_doubt,omitempty"`
	NeverSent bool       `json:"never_sent,omitempty"`
	Epoch     uint64     `json:"epoch,omitempty"`
	Result    api.Result `json:"result,omitzero"`
	// Void is for requests, and Voided for answers.
	Void   bool `json:"void,omitempty"`
	Voided bool `json:"voided,omitempty"`
	// A request may give these in place of the ID.
	Reference string    `json:"reference,omitempty"`
	Created   time.Time `json:"created,omitzero"`
}

type response struct {
	// Failure is empty, one of the constants below, or the reason of an api.Error.
	Failure failure `json:"failure"`
	Message string  `json:"message"`
	// Epoch is the new one with epochChanged, and otherwise that of a page or a tail's last record.
	Epoch uint64 `json:"epoch"`
	// Known is the old one with epochChanged.
	Known uint64 `json:"known"`
	// Cursor is that of a page or a tail's last record. With epochChanged it is where to resume, after the position Last.
	Cursor api.Cursor `json:"cursor"`

	Entries []entry      `json:"entries"`
	Records []api.Record `json:"records"`
	Next    uint64       `json:"next"`
	Last    uint64       `json:"last"`
	Undated uint64       `json:"undated"`
	// Views has the IDs that each reader of an opCrowd holds, from position 1.
	Views [][]api.ID `json:"views"`
}

type failure string

const (
	none         failure = ""
	uncommitted  failure = "uncommitted"
	epochChanged failure = "new_epoch"
	wrongLog     failure = "wrong_log"
	unreachable  failure = "unreachable"
	forged       failure = "forged"
	other        failure = "other"
)
