package ids

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"sync/atomic"

	"github.com/weirlog/weir/internal/storage/disk"
)

// A run's file is a B-tree that was written bottom up, and never changes.
//
//	file:    pages | watermarks | footer | trailer
//	page:    checksum (4) | height (2) | count (2) | entries or links | zeros
//	link:    first key of a page one height below (20) | its number (4)
//	footer:  owner (8) | for a tombstone: salt (8), highest limit (8)
//	         | uvarints: kind, first, last, pages, watermark bytes, watermark
//	         checksum, intervals, each interval's two ends | the root's links
//	trailer: footer bytes (4) | version (4) | checksum of all since the watermarks (4)
//
// Height 0 holds the entries. Pages depend only on the keys in the run's range,
// so two files of one name can be mixed, by a copy, without harm. A tombstone's do
// not, so each has a random salt in its pages' checksums.
const (
	formatVersion    = 1
	pageBytes        = 4096
	pageHeaderBytes  = 8
	linkBytes        = sortKeyBytes + 4
	linksPerPage     = (pageBytes - pageHeaderBytes) / linkBytes
	trailerBytes     = 12
	usualFooterBytes = 2560
	// maxFooterBytes is a limit for all versions, so that any can be recognised.
	maxFooterBytes    = 8192
	maxWatermarkBytes = 8 * watermarkedGateways
	maxRunWrites      = math.MaxUint32
	maxPosition       = 1 << 62
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// store is the folder of runs.
type store struct {
	fs disk.FS
	secret
	written atomic.Int64
}

// run is what stays in memory of a run's file. No file stays open, so
// descriptors do not grow with history and a removal need not wait for readers.
type run struct {
	shape
	name              string // empty for a run that is missing
	salt, highest     uint64 // only of a tombstone: highest is the first half of its highest limit
	size              int64
	pages             uint32
	watermarkBytes    uint32
	watermarkChecksum uint32
	cover             cover
	root              []byte // links
	damaged           atomic.Bool
	sections          atomic.Pointer[sections]

	// These are of an outline. memory is the whole run, unless that was lost in a restart.
	// A lookup then keeps the watermarks here, and sets wanted if they do not rule its key out.
	memory     []byte
	watermarks atomic.Pointer[watermarks]
	wanted     atomic.Bool
}

func (s shape) valid() bool {
	return s.first >= 1 && s.first <= s.last && s.last <= maxPosition && (s.kind == tombstone || s.count() <= maxRunWrites)
}

func missingRun(e extent) *run {
	r := &run{shape: shape{sealed, e}, cover: everything}
	r.damaged.Store(true)
	return r
}

// damageError names the run that failed a check.
type damageError struct {
	run   *run
	cause string
}

func (e *damageError) Error() string {
	name := e.run.name
	if name == "" {
		name = fmt.Sprintf("the run for positions %d to %d", e.run.first, e.run.last)
	}
	return fmt.Sprintf("%v: %s %s", ErrDamaged, name, e.cause)
}

func (e *damageError) Unwrap() error { return ErrDamaged }

// readError tells the failures that say something about the file, which are
// damage, from those that may pass, such as a lack of descriptors.
func (r *run) readError(err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return &damageError{r, "is missing"}
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return &damageError{r, "is cut short"}
	case disk.IsUnreadable(err):
		return &damageError{r, "cannot be read: " + err.Error()}
	}
	return fmt.Errorf("read %s: %w", r.name, err)
}

// open gives a run's pages, wherever they are.
func (s *store) open(r *run) (runFile, error) {
	if r.held() {
		return memoryFile{bytes.NewReader(r.memory)}, nil
	}
	return s.openFile(r)
}

func (s *store) openFile(r *run) (disk.File, error) {
	if r.name == "" {
		return nil, r.readError(fs.ErrNotExist)
	}
	file, err := s.fs.Open(r.name)
	if err != nil {
		return nil, r.readError(err)
	}
	return file, nil
}

func (s *store) readAt(r *run, file io.ReaderAt, buffer []byte, offset int64) error {
	if n, err := disk.ReadAt(s.fs, file, buffer, offset); n < len(buffer) {
		return r.readError(err)
	}
	return nil
}

// page is pageBytes of a run's file.
type page []byte

func (p page) height() int  { return int(binary.LittleEndian.Uint16(p[4:])) }
func (p page) count() int   { return int(binary.LittleEndian.Uint16(p[6:])) }
func (p page) body() []byte { return p[pageHeaderBytes:] }

// checksum also covers where the page belongs, to catch one that is misplaced.
func (s *store) checksum(p page, of *run, number uint32) uint32 {
	var home [29]byte
	binary.LittleEndian.PutUint64(home[0:], s.owner)
	binary.LittleEndian.PutUint64(home[8:], of.first)
	binary.LittleEndian.PutUint64(home[16:], of.last)
	binary.LittleEndian.PutUint32(home[24:], number)
	home[28] = byte(of.kind)
	return crc32.Update(uint32(sipKey{of.salt}.sum(home[:])), castagnoli, p[4:])
}

func (s *store) checkPage(p page, r *run, number uint32) error {
	if binary.LittleEndian.Uint32(p) != s.checksum(p, r, number) ||
		p.count() == 0 || p.height() > 0 && p.count() > linksPerPage {
		return &damageError{r, fmt.Sprintf("has a bad page at byte %d", int64(number)*pageBytes)}
	}
	return nil
}

func (s *store) readWatermarks(r *run) (watermarks, error) {
	file, err := s.open(r)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, r.watermarkBytes)
	if err := s.readAt(r, file, data, int64(r.pages)*pageBytes); err != nil {
		return nil, err
	}
	f, ok := decodeWatermarks(data)
	if !ok || crc32.Checksum(data, castagnoli) != r.watermarkChecksum {
		return nil, &damageError{r, "has bad watermarks"}
	}
	return f, nil
}

// appendFooter adds the footer and the trailer.
func (s *store) appendFooter(data []byte, r *run) []byte {
	start := len(data)
	data = binary.LittleEndian.AppendUint64(data, s.owner)
	if r.kind == tombstone {
		data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, r.salt), r.highest)
	}
	fields := []uint64{
		uint64(r.kind), r.first, r.last,
		uint64(r.pages), uint64(r.watermarkBytes), uint64(r.watermarkChecksum), uint64(len(r.cover)),
	}
	for _, i := range r.cover {
		fields = append(fields, uint64(i.low), uint64(i.high))
	}
	for _, field := range fields {
		data = binary.AppendUvarint(data, field)
	}
	data = append(data, r.root...)
	data = binary.LittleEndian.AppendUint32(data, uint32(len(data)-start))
	data = binary.LittleEndian.AppendUint32(data, formatVersion)
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data[start:], castagnoli))
}

// readRun reads the footer of the file for a shape.
func (s *store) readRun(of shape) (*run, error) { return s.readRunNamed(of, of.fileName()) }

func (s *store) readRunNamed(of shape, name string) (*run, error) {
	r := &run{shape: of, name: name}
	file, err := s.openFile(r)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if r.size, err = file.Size(); err != nil {
		return nil, r.readError(err)
	}
	tail, err := s.readTail(r, file)
	if err != nil {
		return nil, err
	}
	end := len(tail) - trailerBytes
	start := end - int(binary.LittleEndian.Uint32(tail[end:]))
	if start < 0 || crc32.Checksum(tail[start:end+8], castagnoli) != binary.LittleEndian.Uint32(tail[end+8:]) {
		return nil, &damageError{r, "has a bad footer"}
	}
	if version := binary.LittleEndian.Uint32(tail[end+4:]); version > formatVersion {
		return nil, fmt.Errorf("%s has format version %d, but this build reads only up to %d", r.name, version, formatVersion)
	}
	d := decoder{data: tail[start:end]}
	if d.uint64() != s.owner {
		return nil, &damageError{r, "belongs to another log"}
	}
	if !r.decodeFooter(&d) || r.size != int64(r.pages)*pageBytes+int64(r.watermarkBytes)+int64(len(tail)-start) {
		return nil, &damageError{r, "does not match its footer"}
	}
	return r, nil
}

// readTail returns the end of a file, with all of its footer if that is of a
// possible size. Most fit in the first read, which start-up pays for every run.
func (s *store) readTail(r *run, file disk.File) (tail []byte, err error) {
	for _, size := range []int64{usualFooterBytes, maxFooterBytes} {
		if tail = make([]byte, min(r.size, size+trailerBytes)); len(tail) < trailerBytes {
			return nil, r.readError(io.EOF)
		}
		err = s.readAt(r, file, tail, r.size-int64(len(tail)))
		if err != nil || int64(binary.LittleEndian.Uint32(tail[len(tail)-trailerBytes:])) <= size {
			break
		}
	}
	return tail, err
}

func (r *run) decodeFooter(d *decoder) bool {
	if r.kind == tombstone {
		r.salt, r.highest = d.uint64(), d.uint64()
	}
	stated := shape{kind(d.uvarint()), extent{d.uvarint(), d.uvarint()}}
	r.pages, r.watermarkBytes, r.watermarkChecksum = uint32(d.uvarint()), uint32(d.uvarint()), uint32(d.uvarint())
	for n := d.uvarint(); n > 0 && !d.failed; n-- {
		r.cover = append(r.cover, interval{cell(d.uvarint()), cell(d.uvarint())})
	}
	r.root = append(r.root, d.data...)
	return !d.failed && stated == r.shape && r.watermarkBytes <= maxWatermarkBytes &&
		(len(r.root) == 0) == (r.kind == outline) && len(r.root)%linkBytes == 0
}
