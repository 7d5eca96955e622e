package outbox

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// A transfer gets its ID when it is accepted. If another writer of the same name goes on
// committing while it waits, the log may come to forget IDs that are later than that one.

// logID is the ID under which a row is sent.
func (r *row) logID() api.ID {
	if r.renewed {
		return client.RenewedID(r.ID)
	}
	return r.ID
}

// transfer is the row as callers see it.
func (r *row) transfer() Transfer {
	shown := r.Transfer
	shown.ID = r.logID()
	return shown
}

// rowID undoes logID.
func rowID(id api.ID) api.ID {
	if id.Version() == 4 {
		id[6] = id[6]&0x0f | 0x70
	}
	return id
}

func (c *claim) tooOld() bool { return c.Result.Reason == api.TooOld }
