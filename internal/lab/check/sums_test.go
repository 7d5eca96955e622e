package check

import "testing"

func TestSumsCatchBytesThatAReaderOfIDsCannotSee(t *testing.T) {
	const writes, inDoubt = 3 * ChunkRecords, 2000
	for changed, want := range map[uint32]int{writes: 0, 7: 1, inDoubt: 1} {
		sender, other := newWorld(), newWorld()
		sender.ledger.KeepSums()
		sender.log.OnlyIDs()
		for seq := range uint32(writes) {
			r := record(seq, uint64(seq)+1)
			if a := sender.send(seq); seq == inDoubt {
				sender.answer(a, unknown)
			} else {
				sender.answer(a, at(r.Position))
			}
			if seq == changed {
				r.Payload = []byte("another")
			}
			other.reader.Visit(r)
			r.Payload, r.Signature = nil, nil
			sender.reader.Visit(r)
		}
		if kinds := sender.kinds(); kinds != nil {
			t.Errorf("the reader of IDs found %v", kinds)
		}
		var violations Violations
		const positions = 2 * ChunkRecords
		unchecked := CompareSums(JoinChunks(other.log.Chunks(), positions), JoinSums(sender.ledger.Sums(), positions), positions, &violations)
		if got := violations.List(); len(got) != want || unchecked != 0 {
			t.Errorf("with write %d changed, %d went unchecked, and it found %q", changed, unchecked, got)
		}
	}
}
