package endpoint

import (
	"encoding/binary"
	"math"

	"github.com/weirlog/weir/api"
)

const (
	// PackedLaterFrom is the LaterFrom that makes a lookup a check-in of release 0.4.0.
	PackedLaterFrom uint64 = math.MaxInt64
	checkInMark            = "\xff\xfe\x0b\x0c"
)

// PackReport returns the ID in which such a lookup carries its report.
func PackReport(report api.OutboxReport) (id api.ID) {
	for i, n := range [...]uint32{report.Waiting, report.OldestMS, report.Source} {
		binary.BigEndian.PutUint32(id[4*i:], n)
	}
	copy(id[12:], checkInMark)
	return id
}

// UnpackReport is the inverse of PackReport. The report is not Given for any other lookup.
func UnpackReport(r *api.OwnLookup) api.OutboxReport {
	if r.LaterFrom != PackedLaterFrom || string(r.ID[12:]) != checkInMark {
		return api.OutboxReport{}
	}
	number := binary.BigEndian.Uint32
	return api.OutboxReport{Given: true, Waiting: number(r.ID[0:]), OldestMS: number(r.ID[4:]), Source: number(r.ID[8:])}
}
