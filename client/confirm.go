package client

import (
	"context"

	"github.com/weirlog/weir/api"
)

// ConfirmingTransport is a Transport that can ask for an api.Info that is Confirmed.
type ConfirmingTransport interface {
	// ConfirmInfo gives a plain Info if the validator is older than release 0.6.0.
	ConfirmInfo(ctx context.Context) (api.Info, error)
}

// View is the log as a leader has confirmed it, at some time after it was asked for.
type View struct {
	api.Info
	// Last is at or past every write that had been acknowledged in the Epoch by then.
	Last uint64
}

// LevelMayLag reports that a validator older than release 0.6.0 answered. The ID, the epoch and the end are
// confirmed all the same, but the log may have passed Level, and have been upgraded though UpgradedAt is zero.
func (v View) LevelMayLag() bool { return !v.Confirmed }

// Confirm returns the log's present identity and end. Use it, and not Info, for anything that is stored or that
// ends a wait, since no validator that is empty, cut off or behind can answer it. It needs a token that may read.
func (c *Client) Confirm(ctx context.Context) (View, error) {
	page, err := c.Read(ctx, Query{Limit: 1})
	if err != nil {
		return View{}, err
	}
	return c.viewAt(ctx, page.Epoch, page.Last)
}

// Confirm is Client.Confirm with the gateway's key in place of a token. It checks in, and fails as CheckIn does.
func (g *Gateway) Confirm(ctx context.Context) (View, error) {
	end, err := g.CheckIn(ctx)
	if err != nil {
		return View{}, err
	}
	return g.client.viewAt(ctx, end.Epoch, end.Last)
}

// viewAt completes the epoch and the end that a linearizable request has given.
func (c *Client) viewAt(ctx context.Context, epoch, last uint64) (view View, err error) {
	err = c.data.ask(ctx, func(ctx context.Context, t Transport) error {
		info, err := confirmInfo(ctx, t)
		if err == nil {
			err = c.checkLog(info)
		}
		switch {
		case err != nil:
			return err
		case info.Confirmed && info.Epoch != epoch:
			return &EpochError{Known: epoch, Now: info.Epoch}
		case !info.Confirmed && (info.Epoch != epoch || info.EpochUnconfirmed || info.Behind):
			return api.Errorf(api.CatchingUp, "validator %s is not current", info.Validator)
		}
		view = View{info, last}
		return nil
	})
	return view, err
}

// confirmInfo gives an Info that is Confirmed, unless the transport or the validator knows of no such thing.
func confirmInfo(ctx context.Context, t Transport) (api.Info, error) {
	if confirming, ok := t.(ConfirmingTransport); ok {
		return confirming.ConfirmInfo(ctx)
	}
	return t.Info(ctx)
}

func (t *httpTransport) ConfirmInfo(ctx context.Context) (info api.Info, err error) {
	if _, err = t.Call(ctx, withQuery(api.PathInfo, api.ParamConfirm, true), nil, &info); HasReason(err, api.Malformed) {
		return t.Info(ctx)
	}
	return info, err
}
