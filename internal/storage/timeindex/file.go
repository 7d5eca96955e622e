package timeindex

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// FilePrefix starts the name of each of the index's files.
	FilePrefix  = "times-"
	fileVersion = 2
)

// What a file has of a block. Version 1 has no writers.
const (
	hasNothing = iota
	hasTimes
	hasWriters
	hasThinWriters
)

var errOtherHistory = errors.New("the file describes records that the log no longer holds")

func fileName(number uint64) string { return fmt.Sprintf("%s%016x", FilePrefix, number) }

// seal ties a part to one history, since a restore or a recovery gives positions out again.
// It is the part's last position that has a summary, and a hash of the batch which holds that.
type seal struct{ position, hash uint64 }

func (x *Index) sealAt(position uint64) (s seal, err error) {
	err = x.log.Walk(position, position, func(batch *record.Batch) (uint64, error) {
		content := binary.AppendVarint(binary.AppendUvarint(binary.AppendUvarint(nil, batch.Index), batch.First), batch.Date.UnixMilli)
		for i := range batch.Heads {
			content = append(binary.AppendUvarint(content, uint64(batch.Heads[i].Gateway)), batch.Heads[i].ID[:]...)
		}
		hash := sha256.Sum256(content)
		s = seal{position, binary.LittleEndian.Uint64(hash[:])}
		return batches.GoOn, nil
	})
	return s, err
}

// save begins a part's file, which saveMore writes. Both forget the unsaved blocks if they fail, so that a failing disk cannot fill the memory.
func (x *Index) save(number uint64, p *part) error {
	earlier := x.saveMore(math.MaxInt)
	saved := *p
	var err error
	if saved.seal, err = x.sealAt(p.seal.position); err == nil {
		x.saving.number = number
		x.saving.write, err = disk.NewCheckedWrite(fileName(number), x.encode(&saved))
	}
	if saved.unsavedBytes = 0; err != nil {
		saved = part{}
	}
	x.put(number, &saved)
	return errors.Join(earlier, err)
}

func (x *Index) encode(p *part) (data []byte) {
	for _, n := range [...]uint64{fileVersion, x.block, p.seal.position, p.seal.hash} {
		data = binary.AppendUvarint(data, n)
	}
	if !x.trimsSoon {
		p = x.thinned(p)
	}
	for i, block := range p.blocks {
		has := byte(hasWriters)
		if p.thin[uint64(i)/x.quarterBlocks()] {
			has = hasThinWriters
		}
		switch w := p.writers[i]; {
		case block == nil:
			data = append(data, hasNothing)
		case w == nil:
			data = block.Append(append(data, hasTimes))
		default:
			data = append(binary.AppendUvarint(block.Append(append(data, has)), uint64(len(w))), w...)
		}
	}
	return data
}

func (x *Index) read(number uint64) (*part, error) {
	data, err := disk.ReadChecked(x.fs, fileName(number))
	if err != nil {
		return nil, err
	}
	d := decoder{rest: data}
	d.number(fileVersion)
	d.expect(x.block)
	p := x.emptyPart()
	p.seal = seal{d.any(), d.any()}
	for i := range p.blocks {
		has := d.number(hasThinWriters)
		if has >= hasTimes {
			p.blocks[i] = new(d.summary())
			p.whole.Merge(p.blocks[i])
		}
		if has >= hasWriters {
			p.writers[i], p.thin[uint64(i)/x.quarterBlocks()] = d.bytes(), has == hasThinWriters
		}
	}
	if d.end() != nil || x.partOf(p.seal.position) != number {
		return nil, errUnreadable
	}
	if found, err := x.sealAt(p.seal.position); found != p.seal {
		return nil, errors.Join(errOtherHistory, err)
	}
	p.complete = !slices.Contains(p.blocks, nil)
	return p, nil
}

// CheckFiles checks the checksum of each of an index's files in a folder.
func CheckFiles(folder disk.FS) error {
	names, err := folder.List()
	for _, name := range names {
		if number, ours := strings.CutPrefix(name, FilePrefix); ours && len(name) == len(fileName(0)) && strings.Trim(number, "0123456789abcdef") == "" {
			_, damage := disk.ReadChecked(folder, name)
			err = errors.Join(err, damage)
		}
	}
	return err
}

// Prune deletes the parts that end before a position.
func (x *Index) Prune(first uint64) error {
	below := x.partOf(first)
	if below == x.prunedBelow {
		return nil
	}
	x.mu.Lock()
	maps.DeleteFunc(x.parts, func(number uint64, _ *part) bool { return number < below })
	maps.DeleteFunc(x.inverses, func(number uint64, _ *inverse) bool { return number < below })
	x.mu.Unlock()
	if x.prunedBelow = below; x.saving.number < below {
		x.saving = saving{}
	}
	return disk.RemoveMatching(x.fs, func(name string) bool { return strings.HasPrefix(name, FilePrefix) && name < fileName(below) })
}
