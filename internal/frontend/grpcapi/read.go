package grpcapi

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/base/protofields"
	"github.com/weirlog/weir/internal/endpoint/stripes"
	"github.com/weirlog/weir/internal/frontend/bearer"
	"github.com/weirlog/weir/internal/frontend/feed"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/storage/packedtail"
)

func (c *call) info() error {
	var request weirpb.InfoRequest
	if err := c.receiveOnly(&request); err != nil {
		return err
	}
	ctx, cancel := c.context()
	defer cancel()
	info, err := service.Info(ctx, c.svc, request.GetConfirm())
	if err != nil {
		return err
	}
	return c.sendMessage(weirpb.FromInfo(info))
}

func (c *call) lookup() error {
	var request weirpb.LookupRequest
	if err := c.receiveRead(&request); err != nil {
		return err
	}
	if !api.ValidName(request.GetGateway()) {
		return &api.Error{Reason: api.Malformed, Field: "gateway", Message: "must be " + api.NameRule}
	}
	id, cause := weirpb.ParseID("id", request.GetId())
	if cause != nil {
		return cause
	}
	ctx, cancel := c.context()
	defer cancel()
	record, err := service.Lookup(ctx, c.svc, request.GetGateway(), id, service.Start{MinPosition: request.GetMinPosition(), Epoch: request.GetEpoch()})
	// The validator may have learnt meanwhile that the token was removed.
	if err = cmp.Or(bearer.Authorize(c.svc, c.authorization(), api.RoleRead), err); err != nil {
		return err
	}
	return c.sendRecord(&record)
}

func (c *call) lookupOwn() error {
	if cause := c.checkLog(false); cause != nil {
		return cause
	}
	var request weirpb.OwnLookupRequest
	if err := c.receiveOnly(&request); err != nil {
		return err
	}
	id, cause := weirpb.ParseID("id", request.GetId())
	if cause != nil {
		return cause
	}
	ctx, cancel := c.context()
	defer cancel()
	record, err := c.svc.LookupOwn(ctx, &api.OwnLookup{
		Gateway: request.GetGateway(), ID: id, Signature: request.GetSignature(), KeyVersion: request.GetKeyVersion(),
		LaterFrom: request.GetLaterFrom(),
	})
	if err != nil {
		return err
	}
	return c.sendRecord(&record)
}

// sendRecord refuses a large record while memory is short. The transport could only close the connection.
func (c *call) sendRecord(record *api.Record) error {
	b, size := c.Budget, len(record.Payload)
	lease := b.Bytes.Lease()
	defer lease.Release()
	if !lease.Grow(size) || size > limits.Allowance && b.Transit.Used() > b.Transit.Limit()/2 {
		return limits.ErrBytes
	}
	return c.sendMessage(weirpb.FromRecord(record))
}

// read also serves Read, whose request is the same less its filter. A failure after
// the first record only shortens the page, and meets the next read.
func (c *call) read() error {
	var request weirpb.FilteredReadRequest
	who, err := c.receiveFeed(&request)
	if err != nil {
		return err
	}
	if request.GetLimit() > api.MaxPageRecords {
		return &api.Error{Reason: api.Malformed, Field: "limit", Message: fmt.Sprintf("must be at most %d", api.MaxPageRecords)}
	}
	ctx, cancel := c.context()
	defer cancel()
	reader, err := c.open(ctx, who, &request, packedtail.Form{})
	if err != nil {
		return err
	}
	defer reader.Close()

	reader.StartPage(int(request.GetLimit()))
	lease := c.Budget.Bytes.Lease()
	defer lease.Release()
	var pieces []*[]byte
	for more := true; more; {
		piece := reader.NewBuffer()
		more, err = reader.AppendPage(ctx, piece)
		if err != nil && len(pieces) == 0 && len(*piece) == 0 {
			limits.PutBuffer(piece)
			return err
		}
		if more = more && c.mayKeep(&lease, piece); !more {
			c.endPage(piece, reader)
		}
		pieces = append(pieces, piece)
	}
	return c.send(pieces...)
}

// mayKeep charges a piece that must wait for the rest of its page, which leaves as one message.
// Pages grow only within a quarter of the budget. That leaves room for writes, and in the
// transport for every reader's last piece. Otherwise the page ends short.
func (c *call) mayKeep(lease *limits.Lease, piece *[]byte) bool {
	b := c.Budget
	return b.Bytes.Used()+b.Transit.Used() < b.Bytes.Limit()/4 && lease.Grow(cap(*piece))
}

// tail also serves Tail, whose request is the same less its filter.
func (c *call) tail() error {
	var request weirpb.FilteredTailRequest
	who, err := c.receiveFeed(&request)
	if err != nil {
		return err
	}
	stripe := stripes.Stripe{Index: request.GetStripe(), Of: request.GetStripes()}
	if stripe.Index >= max(stripe.Of, 1) {
		return &api.Error{Reason: api.Malformed, Field: "stripe", Message: "must be less than stripes"}
	}
	form := packedtail.Form{Level: request.GetPackedLevel(), Stripe: stripe, IDsOnly: request.GetIdsOnly(), Picks: request.GetPackedPicks()}
	return c.watch(limits.SendTimeout, func() error {
		ctx, cancel := c.context()
		defer cancel()
		reader, err := c.open(ctx, who, &request, form)
		if err != nil {
			return err
		}
		defer reader.Close()

		send := func(piece *[]byte) error {
			c.endPage(piece, reader)
			return c.send(piece)
		}
		first, err := reader.Piece(ctx)
		if err != nil {
			return err
		}
		if err := send(first); err != nil {
			return err
		}
		return reader.Follow(ctx, send)
	})
}

// feedRequest is what the requests for a page and for a tail share.
type feedRequest interface {
	GetCursor() string
	GetFrom() uint64
	GetMinPosition() uint64
	GetEpoch() uint64
	GetFilter() *weirpb.Filter
}

// receiveFeed is receiveRead for a page or a tail.
func (c *call) receiveFeed(request feedRequest) (who bearer.Reader, err error) {
	if cause := c.checkLog(false); cause != nil {
		return who, cause
	}
	if who, err = bearer.AuthorizeReader(c.svc, c.authorization()); err != nil {
		return who, err
	}
	c.link.standing.Prove()
	return who, c.receiveOnly(request)
}

func (c *call) open(ctx context.Context, who bearer.Reader, request feedRequest, form packedtail.Form) (*feed.Reader, error) {
	filter, cause := request.GetFilter().API()
	if cause != nil {
		return nil, cause
	}
	cursor, err := api.ParseCursor(request.GetCursor())
	if err != nil {
		return nil, err
	}
	return feed.Open(ctx, c.svc, c.Budget, feed.Request{
		Token: who.Token, Owner: who.Owner, Filter: filter, Encode: appendRecord, Packed: form, EncodePacked: appendPacked,
		Start: service.Start{Cursor: cursor, From: request.GetFrom(), MinPosition: request.GetMinPosition(), Epoch: request.GetEpoch()},
	})
}

func (c *call) endPage(piece *[]byte, reader *feed.Reader) {
	cursor := reader.Cursor()
	*piece = protofields.AppendBytes(appendPageEnd(*piece, reader.Next, reader.Last, cursor.Epoch), pageCursor, cursor.String())
	if undated, unknown, ranged := reader.TakeUndated(); ranged {
		*piece = protowire.AppendVarint(protowire.AppendTag(*piece, pageUndated, protowire.VarintType), undated)
		if unknown {
			*piece = protowire.AppendVarint(protowire.AppendTag(*piece, pageUndatedUnknown, protowire.VarintType), 1)
		}
	}
}
