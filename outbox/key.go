package outbox

import (
	"encoding/binary"
	"time"

	"github.com/weirlog/weir/api"
)

// rowKey orders the rows by their acceptance. It is a rising number, and then the transfer's
// time of creation. In a row from before release 0.5.0, it is the UUIDv7 that the transfer was given.
type rowKey [16]byte

// MarshalText writes the key like a UUID.
func (k rowKey) MarshalText() ([]byte, error) { return api.ID(k).MarshalText() }

// UnmarshalText undoes MarshalText.
func (k *rowKey) UnmarshalText(text []byte) error { return (*api.ID)(k).UnmarshalText(text) }

func later(a, b rowKey) bool { return string(a[:]) > string(b[:]) }

func (k rowKey) number() uint64 { return binary.BigEndian.Uint64(k[:]) }

func (t *tx) nextKey(created time.Time) (key rowKey) {
	binary.BigEndian.PutUint64(key[:], t.LastKey.number()+1)
	binary.BigEndian.PutUint64(key[8:], uint64(created.UnixMilli()))
	return key
}

// inherited reports that the row is from before release 0.5.0. A UUID has its variant in a byte that no time reaches.
func (k rowKey) inherited() bool { return k[8] != 0 }

// created is zero for an inherited row.
func (k rowKey) created() time.Time {
	if k.inherited() {
		return time.Time{}
	}
	return timeIn(k[8:])
}

// logID is the ID under which a row is sent.
func (r *row) logID() api.ID {
	if !r.key.inherited() {
		id, _ := api.DeriveID(r.Reference, r.Created) // the name was checked when it was given
		return id
	}
	if r.renewed {
		return withVersion(api.ID(r.key), 4)
	}
	return api.ID(r.key)
}

func withVersion(id api.ID, version byte) api.ID {
	id[6] = id[6]&0x0f | version<<4
	return id
}

// transfer is the row as callers see it.
func (r *row) transfer() Transfer {
	shown := r.Transfer
	if r.State == Cancelled && r.wasTooOld && !r.key.inherited() {
		shown = r.in(TooOld).Transfer
	} else if r.State == Cancelled && r.overdue {
		shown.State = Expired
	}
	shown.ID = r.logID()
	return shown
}
