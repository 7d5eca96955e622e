package bulk

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/weirlog/weir/api"
)

// linesPerMillisecond is what the 12 bits after a UUIDv7's version can count.
const linesPerMillisecond = 1 << 12

// Name is a job's name and time, from which the IDs of its lines follow.
type Name struct {
	name    string
	created time.Time
	// hash is the second half of every ID. It covers the time too, since two jobs of one
	// name that are milliseconds apart count through the same first halves.
	hash [8]byte
}

// NameOf checks a name and a time that the user gave. The time may be zero if the name
// is a UUIDv7 or a ULID.
func NameOf(name string, created time.Time) (Name, error) {
	// What cannot be seen, such as a script's carriage return, must not make it another job.
	if !utf8.ValidString(name) || name != strings.TrimSpace(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return Name{}, fmt.Errorf("the job's name, %+.80q, must be printable UTF-8 with no space at either end", name)
	}
	if _, dated := api.ReferenceTime(name); created.IsZero() && !dated {
		return Name{}, errors.New("--job needs --created: give the time at which the job was made, and the same time in every repeat")
	}
	created, err := api.Created(name, created)
	if err != nil {
		return Name{}, err
	}
	id, err := api.DeriveID(fmt.Sprintf("%s\x00%d", name, created.UnixMilli()), created) // which is no transfer's reference
	return Name{name, created, [8]byte(id[8:])}, err
}

// CheckSpelling refuses a name that could pass for one with other bytes. To change it would change the IDs of a job that is under way.
func CheckSpelling(name string) error {
	usual := api.Spelling(0).Respell(strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Variation_Selector, r) {
			return -1
		}
		return r
	}, name))
	if usual == name {
		return nil
	}
	return fmt.Errorf("the job's name, %+.80q, is another spelling of %+.80q, which would be another job.\n"+
		"If this job was begun under this very name, add --exact-name. Otherwise use the latter", name, usual)
}

// newName returns one that no other job has.
func newName() (Name, error) { return NameOf(strings.ToLower(rand.Text()[:16]), time.Now()) }

// ID returns that of the line which has so many before it. The IDs rise in their first half,
// by which validators tell that they are new without reading a disk.
func (n Name) ID(before uint64) (id api.ID) {
	const version = 7 << 12
	milliseconds := uint64(n.created.UnixMilli()) + before/linesPerMillisecond
	binary.BigEndian.PutUint64(id[:8], milliseconds<<16|version|before%linesPerMillisecond)
	copy(id[8:], n.hash[:])
	return id
}

// Room is how many lines are dated in the job's own quarter of an hour, and so in its own day and month in every time zone.
func (n Name) Room() int {
	const quarter = 15 * time.Minute
	return int(quarter.Milliseconds()-n.created.UnixMilli()%quarter.Milliseconds()) * linesPerMillisecond
}

func errSpills(room int) error {
	return fmt.Errorf("each %d lines are dated a millisecond later, so those after the first %d would pass the quarter of an hour, and may count in the next day or month.\n"+
		"If any of this job may have been sent, or that does not matter, add --may-spill. Otherwise give it an earlier time", linesPerMillisecond, room)
}

// flags returns those that repeat the job.
func (n Name) flags() string { return "--job " + n.name + " --created " + api.FormatTime(n.created) }

// CountFrom returns the IDs that count up from the first, as one number of 128 bits.
func CountFrom(first api.ID) func(before uint64) api.ID {
	return func(before uint64) (id api.ID) {
		low, carry := bits.Add64(binary.BigEndian.Uint64(first[8:]), before, 0)
		binary.BigEndian.PutUint64(id[:8], binary.BigEndian.Uint64(first[:8])+carry)
		binary.BigEndian.PutUint64(id[8:], low)
		return id
	}
}
