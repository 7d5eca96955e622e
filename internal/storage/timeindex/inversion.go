package timeindex

import "github.com/weirlog/weir/internal/storage/disk"

// Inversion goes through whole parts, and makes the files of gateways that they lack. It counts as changing the index.
type Inversion struct {
	// From is a position in the part that it has reached.
	From uint64

	head *inverse // nil between parts
	// lists gathers the part's writers, and then write takes its place.
	lists []writers
	write *disk.CheckedWrite
}

// Due reports whether the part that it has reached ends by a position.
func (v *Inversion) Due(x *Index, through uint64) bool {
	return v.From != 0 && x.partEnd(v.From) <= through
}

// PartStart is the first position of the part that holds another.
func (x *Index) PartStart(position uint64) uint64 { return x.partOf(position)*x.block*x.block + 1 }

// Step reads or writes about maxBytes for the part that is Due. The log begins at first. It passes over a part that fails.
func (v *Inversion) Step(x *Index, first uint64, maxBytes int) (err error) {
	var done bool
	end := x.partEnd(v.From)
	switch whole := x.blockEnd(first-1) + 1; {
	case whole > end:
		*v = Inversion{From: whole}
		return nil
	case v.write != nil:
		if _, err = v.write.Step(x.fs, maxBytes); err == nil && v.write.Done() {
			x.setInverse(v.head.Part, v.head)
		}
		done = v.write.Done()
	default:
		done, err = v.gather(x, x.blockOf(max(whole, x.PartStart(v.From))), maxBytes)
	}
	if done || err != nil {
		*v = Inversion{From: end + 1}
	}
	return err
}

// gather takes the writers that the part has, and reads the log for those that are missing or thin.
func (v *Inversion) gather(x *Index, firstBlock uint64, maxBytes int) (needless bool, err error) {
	number := x.partOf(v.From)
	if old := x.inverseOf(number); old != nil && uint64(old.FirstBlock) <= firstBlock {
		return true, nil
	}
	if v.head == nil || uint64(v.head.FirstBlock)+uint64(len(v.lists)) < firstBlock { // a trim has overtaken it
		v.head, v.lists = &inverse{Version: inverseVersion, Block: uint32(x.block), FirstBlock: uint32(firstBlock), Part: number}, nil
	}
	p := x.load(number)
	for i := uint64(v.head.FirstBlock) + uint64(len(v.lists)); i < x.block; i++ {
		from := x.PartStart(v.From) + i*x.block
		read := scanned{writers: x.wholeWriters(p, from)}
		if read.writers == nil && maxBytes <= 0 {
			return false, nil
		} else if read.writers == nil {
			if read, err = x.scan(from, x.blockEnd(from)); err != nil {
				return false, err
			}
		}
		v.lists, maxBytes = append(v.lists, read.writers), maxBytes-read.bytes
	}
	end, err := x.sealAt(x.partEnd(v.From))
	if err != nil {
		return false, err
	}
	v.head.Seal = end.hash
	data, err := v.head.encode(v.lists)
	if v.lists = nil; err == nil {
		v.write, err = disk.NewCheckedWrite(inverseName(number), data)
	}
	return false, err
}
