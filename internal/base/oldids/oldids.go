// Package oldids recognizes the IDs that an outbox of release 0.4.0 made.
// Each ends in a magic number of two bytes, and then three bytes of its folder's tag.
package oldids

import (
	"encoding/binary"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	magic = "\x0b\x0c"
	// A question has one of these where a UUID has its variant. They differ, so that later
	// validators need not answer an outbox of that release, which would then go on sending.
	ofRelease040, ofLater = "\xff\xff\xff", "\xff\xff\xf5"
	anyTag                = "\x00\x00\x00"
)

// HasMagic is true of every such ID, of no derived one, and of one random ID in 65,536.
func HasMagic(id api.ID) bool { return string(id[11:13]) == magic }

// Question returns the ID with which to search for one that is later than a time. Unless tag is zero, only
// that folder's count. The level is the one in the validator's api.Info, which release 0.4.0 leaves zero.
func Question(after time.Time, tag, level uint32) (id api.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(max(after.UnixMilli(), 0))<<16|0x7fff)
	binary.BigEndian.PutUint32(id[12:], tag)
	if copy(id[8:], ofLater+magic); level == 0 {
		copy(id[8:], ofRelease040)
	}
	return id
}

// After returns the time in a question.
func After(question api.ID) time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(question[:]) >> 16))
}

// IsQuestion reports whether Question made an ID for a validator of this release.
func IsQuestion(id api.ID) bool { return string(id[8:13]) == ofLater+magic }

// Answers reports whether a question asks for an ID.
func Answers(question, id api.ID) bool {
	tag := string(question[13:])
	return HasMagic(id) && string(id[:6]) > string(question[:6]) && (tag == anyTag || tag == string(id[13:]))
}
