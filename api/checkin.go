package api

import (
	"encoding/binary"
	"math"
)

// checkInMark ends the ID of a check-in, whose other bytes are a report.
const checkInMark = "\xff\xfe" + OutboxMark

// CheckIn returns the OwnLookup with which a gateway that has nothing to send reports its outbox.
// The report lies in the ID, so the signature covers it. The answer is a Record with the log's last
// position and the validator's time of day. It is NotFound if the log is empty, and from
// releases before 0.4.0, which take it for a search past the end of the log.
func CheckIn(report OutboxReport) OwnLookup {
	request := OwnLookup{LaterFrom: math.MaxInt64}
	binary.BigEndian.PutUint32(request.ID[0:], report.Waiting)
	binary.BigEndian.PutUint32(request.ID[4:], report.OldestMS)
	binary.BigEndian.PutUint32(request.ID[8:], report.Source)
	copy(request.ID[12:], checkInMark)
	return request
}

// Report undoes CheckIn. It is no report for any other lookup.
func (r *OwnLookup) Report() OutboxReport {
	if r.LaterFrom != math.MaxInt64 || string(r.ID[12:]) != checkInMark {
		return OutboxReport{}
	}
	number := binary.BigEndian.Uint32
	return OutboxReport{Given: true, Waiting: number(r.ID[0:]), OldestMS: number(r.ID[4:]), Source: number(r.ID[8:])}
}
