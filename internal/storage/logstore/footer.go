package logstore

import (
	"encoding/binary"
	"errors"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// A closed segment ends with a footer, which spares readers a scan:
//
//	index:   for each entry, uvarints: gap before its frame | frame size | positions added
//	summary: uvarints: before (3) | last (3) | index size | index CRC | first entry of each term (3 each)
//	trailer: summary size (4) | summary CRC (4)
//
// Open reads the summary; the first read of an entry loads the index. All of it
// derives from the frames, so a damaged footer is simply made again.
const (
	trailerBytes = 8
	// summaryGuessBytes covers nearly every summary and trailer in one read.
	summaryGuessBytes = 256
)

func appendIndex(p []byte, c *contents) []byte {
	previous := slot{position: c.before.Position}
	for _, next := range c.slots {
		p = appendNumbers(p, uint64(int64(next.offset)-previous.end()), uint64(next.size), next.position-previous.position)
		previous = next
	}
	return p
}

// decodeIndex fills in the slots, and reports whether p held them all.
func (c *contents) decodeIndex(p []byte) bool {
	r := numberReader{rest: p}
	c.slots = make([]slot, c.count())
	previous := slot{position: c.before.Position}
	for i := range c.slots {
		gap, size, added := r.next(), r.next(), r.next()
		previous = slot{previous.position + added, uint32(previous.end()) + uint32(gap), uint32(size)}
		c.slots[i] = previous
	}
	return !r.failed
}

// encodeFooter returns the footer for c, as it is to be stored at offset.
func encodeFooter(c *contents, s seed, offset int64) []byte {
	p := appendIndex(nil, c)
	indexBytes, indexSum := len(p), s.sum(offset, p)
	p = appendMark(appendMark(p, c.before), c.last)
	p = appendNumbers(p, uint64(indexBytes), uint64(indexSum))
	for _, start := range c.terms {
		p = appendMark(p, start)
	}
	summary := p[indexBytes:]
	p = binary.LittleEndian.AppendUint32(p, uint32(len(summary)))
	return binary.LittleEndian.AppendUint32(p, s.sum(offset+int64(indexBytes), summary))
}

// summary is a segment's contents without their slots, and where to find those.
type summary struct {
	contents
	indexOffset, indexBytes int64
	indexSum                uint32
}

func readSummary(f disk.File, size int64, s seed) (summary, error) {
	guess := min(size, summaryGuessBytes)
	p, _, err := readAround(f, size-guess, guess)
	if err != nil {
		return summary{}, err
	}
	if len(p) < trailerBytes {
		return summary{}, errUnreadable
	}
	p, trailer := p[:len(p)-trailerBytes], p[len(p)-trailerBytes:]
	length := int64(binary.LittleEndian.Uint32(trailer))
	offset := size - trailerBytes - length
	if offset < framesOffset {
		return summary{}, errUnreadable
	}
	if length <= int64(len(p)) {
		p = p[int64(len(p))-length:]
	} else if p, _, err = readAround(f, offset, length); err != nil {
		return summary{}, err
	}
	if s.sum(offset, p) != binary.LittleEndian.Uint32(trailer[4:]) {
		return summary{}, errUnreadable
	}

	r := numberReader{rest: p}
	found := summary{contents: contents{before: r.mark(), last: r.mark()}}
	indexBytes := r.next()
	found.indexOffset, found.indexBytes, found.indexSum = offset-int64(indexBytes), int64(indexBytes), uint32(r.next())
	for len(r.rest) > 0 {
		found.terms = append(found.terms, r.mark())
	}
	if r.failed || indexBytes > uint64(offset) || found.count() > indexBytes {
		return summary{}, errUnreadable
	}
	return found, nil
}

// readIndex fills in the slots.
func (m *summary) readIndex(f disk.File, s seed) error {
	p, _, err := readAround(f, m.indexOffset, m.indexBytes)
	if err != nil {
		return err
	}
	if s.sum(m.indexOffset, p) != m.indexSum || !m.decodeIndex(p) {
		return errUnreadable
	}
	return nil
}

// closedFile is the file of a segment that has a successor.
type closedFile struct {
	disk.File
	*header
	size int64
	// final is where the successor says that this segment ends.
	final record.Mark
}

// readFooter returns the contents as the footer gives them.
func (f *closedFile) readFooter() (contents, error) {
	found, err := readSummary(f, f.size, f.seed)
	if err == nil && found.last != f.final {
		err = errUnreadable
	}
	if err == nil {
		err = found.readIndex(f, f.seed)
	}
	return found.contents, err
}

// readFrames returns the contents as a scan gives them.
func (f *closedFile) readFrames() (contents, error) {
	data, _, err := readSegment(f, f.size)
	if err != nil {
		return contents{}, err
	}
	found := replay(data, f.header, f.size)
	if found.last != f.final {
		// A segment that was closed in a suspect folder still has its torn tail.
		found = replay(data, f.header, gatherEvidence(data, framesOffset, f.seed).proven)
	}
	if found.last != f.final {
		return contents{}, errUnreadable
	}
	return found.contents, nil
}

// rewriteFooter appends a new footer. The old one stays, as bytes that are no frame. If
// the disk fails the segment is no worse off: the next reader scans it again.
func (f *closedFile) rewriteFooter(c *contents) {
	footer := encodeFooter(c, f.seed, f.size)
	if _, err := f.WriteAt(footer, f.size); err == nil && f.Sync() == nil {
		f.size += int64(len(footer))
	}
}

// spoilFooter spoils the trailer, so that the next Open has to scan the segment.
func (f *closedFile) spoilFooter() error {
	_, err := f.WriteAt(make([]byte, trailerBytes), max(f.size, framesOffset+trailerBytes)-trailerBytes)
	return errors.Join(err, f.Sync())
}
