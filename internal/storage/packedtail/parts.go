package packedtail

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// MaxRecordBytes bounds what a page's batches unpack to, which may be a thousand times what they take as stored.
const MaxRecordBytes = api.MaxPageBytes

// Cut splits off the first batches, at least one, that keep within MaxRecordBytes. A validator of release 0.5.0 may send more in a page.
func Cut[B Batch](packed []B) (first, rest []B) {
	size := 0
	for i, p := range packed {
		described, _ := record.Describe(record.Data(p.GetEntry())) // Unpack reports a bad one
		if size += described.RecordBytes; size > MaxRecordBytes && i > 0 {
			return packed[:i], packed[i:]
		}
	}
	return packed, nil
}
