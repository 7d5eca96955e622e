package outbox

import (
	"context"
	"errors"

	"github.com/weirlog/weir/api"
)

// errOtherRow ends a step that has not found its caller's payload under the name.
var errOtherRow = errors.New("the row is not the caller's")

// Await is Wait for the caller who has put an item, and answers only for that payload. If the name has come to stand
// for another meanwhile, as a prune or a restore can make it, the error is Unconfirmed, and a new Put tells the end.
func (o *Outbox) Await(ctx context.Context, item Item) (Transfer, error) {
	own := contentOf(item.Payload, item.Legs).digest
	return unconfirmedIfOther(o.wait(ctx, item.Name, func(name Name) (Transfer, error) {
		name, _, err := o.checkName(name, true) // a spelling may be declared meanwhile
		if err != nil {
			return Transfer{}, err
		}
		return o.ask(name, func(t *tx, r row) (row, error) { return o.answerFor(t, r, own) })
	}))
}

// answerFor is beforeAnswer for a caller who has given a payload. Only a refusal of the whole name holds for every payload.
func (o *Outbox) answerFor(t *tx, old row, given digest) (row, error) {
	r := o.beforeAnswer(t, old)
	if r.digest == given || r.State == Cancelled || r.State == TooOld || r.key.inherited() && r.digest == (digest{}) {
		return r, nil
	}
	return row{Transfer: Transfer{Name: r.Name}}, errOtherRow
}

func unconfirmedIfOther(transfer Transfer, err error) (Transfer, error) {
	if errors.Is(err, errOtherRow) {
		err = api.Errorf(Unconfirmed, "another request has changed what this outbox holds under that reference; repeat the request")
	}
	return transfer, err
}
