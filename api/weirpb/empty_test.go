package weirpb

import "testing"

func TestAnEmptyPayloadIsNotTakenForAMissingOne(t *testing.T) {
	for _, trimmed := range []bool{false, true} {
		record, err := (&Record{Id: make([]byte, 16), Trimmed: trimmed}).API()
		if err != nil || (record.Payload == nil) != trimmed {
			t.Errorf("trimmed: %t; the payload is %#v, and the error %v", trimmed, record.Payload, err)
		}
	}
}
