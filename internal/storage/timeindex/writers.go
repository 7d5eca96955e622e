package timeindex

import (
	"bytes"
	"encoding/binary"
	"math"
)

// writerBytes is what a record adds to a file, at worst, in a log with two million gateways.
const writerBytes = 4

// Wrote is told of records in the log's order, among them the last of each of the latest MostWriters gateways, and of one more.
type Wrote func(gateway uint32, position uint64)

// writers says whose a run of records were, as docs/format-times.md describes.
type writers []byte

// encodeWriters takes the gateway of each record, and overwrites them.
func encodeWriters(gateways []uint32) writers {
	// It goes backwards and leaves out repeats. One that the table has forgotten costs only room.
	const repeat = math.MaxUint32
	var seen [1024]uint32 // each plus one
	kept := 0
	for i := len(gateways) - 1; i >= 0; i-- {
		if slot := &seen[gateways[i]%uint32(len(seen))]; *slot == gateways[i]+1 {
			gateways[i] = repeat
		} else {
			*slot, kept = gateways[i]+1, kept+1
		}
	}
	w, before := make(writers, 0, kept*writerBytes), -1
	for i, gateway := range gateways {
		if gateway != repeat {
			w, before = w.with(uint64(i-before), gateway), i
		}
	}
	return w
}

// with adds a record that is so many positions after the last.
func (w writers) with(step uint64, gateway uint32) writers {
	return binary.AppendUvarint(binary.AppendUvarint(w, step), uint64(gateway))
}

// mayHave reports whether the list has a gateway, or looks as if it did and cannot be decoded.
func (w writers) mayHave(gateway uint32) (found bool) {
	var number [binary.MaxVarintLen32]byte
	if !bytes.Contains(w, binary.AppendUvarint(number[:0], uint64(gateway))) { // which is many times quicker than decoding
		return false
	}
	return w.tell(1, math.MaxUint32, func(other uint32, _ uint64) { found = found || other == gateway }) != nil || found
}

// tell goes through the writers of the records between two positions.
func (w writers) tell(from, through uint64, wrote Wrote) error {
	d := decoder{rest: w}
	for position := from - 1; len(d.rest) > 0 && !d.flawed; {
		step, gateway := d.number(through-position), d.number(math.MaxUint32)
		if d.flawed = d.flawed || step == 0; !d.flawed {
			position += step
			wrote(uint32(gateway), position)
		}
	}
	return d.end()
}
