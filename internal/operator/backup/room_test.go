package backup

import "testing"

func TestARunLeavesRoomForTheIDsOfOneFile(t *testing.T) {
	const file, savedID = 64 << 20, 24
	for _, recordBytes := range []int64{68, 84, 300, 50_000} {
		for _, bytes := range []int64{1 << 20, 20 << 20, 250 << 20, 1 << 40} {
			free, needed := keptFree(bytes, bytes/recordBytes, file), min(bytes, file)/recordBytes*savedID
			if free < needed || free > mostKeptFree || free > leastKeptFree+bytes/2 {
				t.Errorf("a backup of %d bytes in records of %d keeps %d free, and a file's IDs take %d", bytes, recordBytes, free, needed)
			}
		}
	}
}
