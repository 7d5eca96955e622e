package labdisk

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// sectorBytes is the unit in which a power loss tears a file.
const sectorBytes = 512

// PowerLoss does to the folder of a killed process what a power cut might have:
// it drops or tears the bytes that the journal shows to be unsynced, and no others.
// Creations, renames and removals all survive, and the page cache does not.
// It fails if the process still runs.
func PowerLoss(dataDir, journalPath string, rng *rand.Rand) (err error) {
	folder, err := disk.OpenDir(dataDir)
	if err != nil {
		return err
	}
	defer folder.Close()
	j, err := openJournal(journalPath, folder)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, j.close()) }()
	clear(j.cache.Cache)
	for n := range j.inUse() {
		if err := tear(folder, n.name(), n.synced.Load(), rng); err != nil {
			return fmt.Errorf("cut the power to %s: %w", n.name(), err)
		}
		n.release() // What is left is what the disk holds.
	}
	return nil
}

// tear keeps none, some or all of the file's length beyond synced, and zeroes
// none or a random share of the sectors in it.
func tear(folder disk.FS, name string, synced int64, rng *rand.Rand) error {
	return disk.WithFile(folder, name, func(f disk.File, size int64) error {
		size = [...]int64{synced, synced + rng.Int64N(size-synced), size}[rng.IntN(3)]
		lostShare := [...]float64{0, rng.Float64(), rng.Float64()}[rng.IntN(3)]
		var zeros [sectorBytes]byte
		for from := synced; from < size; {
			to := min(size, from-from%sectorBytes+sectorBytes)
			if rng.Float64() < lostShare {
				if _, err := f.WriteAt(zeros[:to-from], from); err != nil {
					return err
				}
			}
			from = to
		}
		return f.Truncate(size)
	})
}

// FlipRecordByte flips one bit among the committed records in the folder of a
// stopped validator. It returns the entry that is now damaged.
func FlipRecordByte(folder disk.FS, rng *rand.Rand) (record.Mark, error) {
	log, found, err := logstore.OpenReadOnly(folder, logstore.Options{})
	if err != nil {
		return record.Mark{}, err
	}
	defer log.Close()
	base := log.Base()
	committed, err := log.MarkAt(max(base.Index, min(found.State.Commit, log.Last().Index)))
	if err != nil {
		return record.Mark{}, err
	}
	if committed.Position == base.Position {
		return record.Mark{}, errors.New("the folder holds no committed record to damage")
	}
	index, err := log.IndexOf(base.Position + 1 + rng.Uint64N(committed.Position-base.Position))
	if err != nil {
		return record.Mark{}, err
	}
	entries, err := log.Entries(index, index+1, 0)
	if damage := (*logstore.DamageError)(nil); errors.As(err, &damage) {
		return log.MarkAt(index) // A second flip could undo the first.
	}
	if err != nil {
		return record.Mark{}, err
	}
	extent, err := log.Locate(index)
	if err != nil {
		return record.Mark{}, err
	}
	recordBytes := int64(max(1, len(entries[0].GetData())-record.RowsHeaderBytes))
	if err := flipBit(folder, extent.File, extent.Offset+extent.Bytes-1-rng.Int64N(recordBytes), rng.IntN(8)); err != nil {
		return record.Mark{}, err
	}
	return log.MarkAt(index)
}

func flipBit(folder disk.FS, name string, offset int64, bit int) error {
	f, err := folder.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	var b [1]byte
	if _, err := f.ReadAt(b[:], offset); err != nil {
		return err
	}
	b[0] ^= 1 << bit
	_, err = f.WriteAt(b[:], offset)
	return err
}
