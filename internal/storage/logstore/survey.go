package logstore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
)

// survey is what a folder holds. Taking it changes nothing.
type survey struct {
	fs disk.FS
	// strideBytes is how far apart to look for waypoints.
	strideBytes int64
	archive     bool
	names       []string
	// counters and firsts are the numbers in the names of the two numberFiles.
	counters, firsts []uint64

	// chain is the longest good run of segments from the start of the log. Its
	// last is the tail, whose file is open. It is empty if nothing is usable.
	chain []*segment
	tail  tail
	// obsolete segments were trimmed or reset, but not yet removed. unusable
	// ones come after a break in the chain.
	obsolete, unusable []uint64
	// footerless lists the closed segments whose summary is bad.
	footerless []*segment

	state State
	// garbled is set if the tail that is to be cut off may have been synced.
	garbled bool
	// stored is what earlier runs suspected, and found what this survey does.
	stored, found suspicion
	lostStart     string
}

// overwritten is the one cause for suspicion that is no damage, and it explains any other.
const overwritten = "another copy of the folder was written over this one"

// tail is the result of scanning the last usable segment.
type tail struct {
	prefix
	evidence
	// data is the file. What comes before a waypoint may be left as zeros.
	data []byte
	born int64
	bad  []int64 // the blocks that could not be read
}

// candidate is a file with a segment's name. Its segment is nil if it has no good header.
type candidate struct {
	sequence uint64
	*segment
	hasFooter bool
}

// surveyPatiently blames a loss on bad sectors only if they last, since Open acts on it for good.
func surveyPatiently(fs *judgedFS, strideBytes int64, archive bool) (s *survey, err error) {
	err = fs.patiently(func() (loss bool, err error) {
		if err := s.close(); err != nil {
			return false, err
		}
		s, err = takeSurvey(fs, strideBytes, archive)
		return err == nil && (s.found.Cause != "" || s.lostStart != ""), err
	})
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

func takeSurvey(fs disk.FS, strideBytes int64, archive bool) (*survey, error) {
	names, err := fs.List()
	if err != nil {
		return nil, err
	}
	s := &survey{fs: fs, strideBytes: strideBytes, archive: archive, names: names, counters: numbersIn(names, counterPrefix), firsts: numbersIn(names, firstPrefix)}
	if s.stored, err = readSuspicion(fs); err != nil {
		return nil, err
	}
	if len(s.counters) > 1 || len(s.firsts) > 1 && !archive {
		s.found.add(overwritten)
	}
	candidates, err := s.readCandidates()
	if err != nil {
		return nil, err
	}
	cause := s.found.Cause
	linked, err := s.countLinked(candidates)
	// A break in what an archive's source has since trimmed must not hide the rest.
	for err == nil && archive && linked < len(candidates) && s.precedesLastStart(candidates[max(linked, 1)-1]) {
		s.lostStart, s.found.Cause = s.found.Cause, cause
		candidates = candidates[max(linked, 1):]
		linked, err = s.countLinked(candidates)
	}
	if err != nil {
		return nil, err
	}
	if err := s.findTail(candidates[:linked]); err != nil {
		return nil, err
	}
	if err := s.dropUnprovenStart(); err != nil {
		return nil, err
	}
	if err := s.judge(candidates[len(s.chain):]); err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

// dropUnprovenStart gives up a chain that may start after entries which never committed, since a log's
// base counts as committed. A trim or a reset shows that it is, but the loss of the first files does not.
func (s *survey) dropUnprovenStart() error {
	if s.archive || len(s.chain) == 0 {
		return nil
	}
	first := s.chain[0]
	if first.restarts || slices.Contains(s.firsts, first.sequence) || first.before.Index <= s.state.Commit {
		return nil
	}
	s.found.add("the segments before %s are missing", first.name())
	err := s.close()
	s.chain, s.footerless, s.tail, s.state = nil, nil, tail{}, State{}
	return err
}

func (s *survey) precedesLastStart(c candidate) bool {
	return len(s.firsts) > 0 && c.sequence < s.firsts[len(s.firsts)-1]
}

func (s *survey) close() error {
	if s == nil || len(s.chain) == 0 {
		return nil
	}
	return s.chain[len(s.chain)-1].file.release()
}

// readCandidates returns the segments from the start of the log on, and lists
// the earlier ones as obsolete.
func (s *survey) readCandidates() ([]candidate, error) {
	sequences := numbersIn(s.names, segmentPrefix)
	start, startKnown := 0, len(s.firsts) == 0
	if len(s.firsts) > 0 {
		if i := slices.Index(sequences, s.firsts[0]); i == 0 || i > 0 && (!s.archive || s.pruning()) {
			start, startKnown = i, true
		}
	}
	candidates := make([]candidate, len(sequences))
	for i := start; i < len(sequences); i++ {
		var err error
		if candidates[i], err = s.readCandidate(sequences[i], i == len(sequences)-1); err != nil {
			return nil, err
		}
		if candidates[i].segment != nil && candidates[i].restarts {
			start, startKnown = i, true
		}
	}
	if !startKnown {
		switch cause := segmentName(s.firsts[0]) + ", where the log starts, is missing"; {
		case !s.archive:
			s.found.add("%s", cause)
		case slices.Contains(sequences, s.firsts[0]):
			s.lostStart = "no file says that they were pruned"
		default:
			s.lostStart = cause
		}
	}
	s.obsolete = sequences[:start]
	return candidates[start:], nil
}

// readCandidate reads a segment's header and, if it has one, its summary. The last
// segment's frames could pass for the trailer of a long one, and it needs none.
func (s *survey) readCandidate(sequence uint64, isLast bool) (c candidate, err error) {
	c.sequence = sequence
	err = s.withFile(sequence, func(f disk.File, size int64) error {
		h, err := readHeader(f, size, sequence)
		if err != nil {
			return err
		}
		c.segment = &segment{header: h, bytes: size}
		if c.openingCommit, err = readOpeningCommit(f, size, h.seed); err != nil || isLast {
			return err
		}
		found, err := readSummary(f, size, h.seed)
		c.contents, c.hasFooter = found.contents, err == nil
		return err
	})
	if errors.Is(err, errUnreadable) {
		err = nil
	}
	return c, err
}

func (s *survey) withFile(sequence uint64, use func(f disk.File, size int64) error) error {
	return disk.WithFile(s.fs, segmentName(sequence), use)
}

// countLinked returns how many candidates, from the first, form a chain: each
// but the last ends where the next one says that it does.
func (s *survey) countLinked(candidates []candidate) (int, error) {
	for i, next := range candidates {
		if next.segment == nil {
			s.found.add("%s has no readable header", segmentName(next.sequence))
			return i, nil
		}
		if i == 0 {
			continue
		}
		c := candidates[i-1]
		if next.sequence != c.sequence+1 {
			s.found.add("%s is missing", segmentName(c.sequence+1))
			return i, nil
		}
		c.final, c.closed, c.closingCommit = next.previous, next.createdAt(), next.openingCommit
		if c.hasFooter && c.last == c.final {
			continue
		}
		err := s.withFile(c.sequence, func(f disk.File, size int64) (err error) {
			c.contents, err = (&closedFile{f, &c.header, size, c.final}).readFrames()
			return err
		})
		if errors.Is(err, errUnreadable) {
			s.found.add("%s does not reach entry %d, where the next segment starts", c.name(), c.final.Index)
			return i, nil
		}
		if err != nil {
			return 0, err
		}
		c.slots = nil
		s.footerless = append(s.footerless, c.segment)
	}
	return len(candidates), nil
}

// findTail sets the chain, ending it at the last of the linked segments that
// holds a state.
func (s *survey) findTail(linked []candidate) error {
	for i, c := range slices.Backward(linked) {
		file, err := s.fs.Open(c.name())
		if err != nil {
			return err
		}
		found, ok := scanFromWaypoint(file, c.segment, s.strideBytes)
		if !ok {
			found, err = scanTail(file, c.segment)
		}
		if err == nil && found.end > 0 {
			s.tail, s.state = found, found.state
			c.contents, c.file, c.closed = found.contents, share(file), time.Time{}
			for _, kept := range linked[:i+1] {
				s.chain = append(s.chain, kept.segment)
			}
			cutBack(s.chain)
			return nil
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
		s.found.add("%s has lost the state that it starts with", c.name())
	}
	return nil
}

func scanTail(f disk.File, s *segment) (tail, error) {
	data, bad, err := readSegment(f, s.bytes)
	if err != nil {
		return tail{}, fmt.Errorf("read %s: %w", s.name(), err)
	}
	t := tail{evidence: gatherEvidence(data, framesOffset, s.seed), data: data, bad: bad}
	t.prefix = replay(data, &s.header, t.proven)
	t.born, err = birthOf(f)
	return t, err
}

// unproven is the bytes of the prefix that no frame shows to be synced.
func (t *tail) unproven() []byte { return t.data[min(t.proven, t.end):t.end] }

// judge looks for the remaining signs of forgetting, and settles the state.
func (s *survey) judge(unusable []candidate) error {
	if len(s.chain) == 0 && len(s.counters) > 0 {
		s.found.add("the log's segments are missing")
	}
	if len(s.chain) > 0 {
		last := s.chain[len(s.chain)-1]
		s.found.Moved = s.tail.born != last.born
		if s.tail.end < s.tail.proven {
			s.found.add("%s is damaged after byte %d, in a part that had been synced", last.name(), s.tail.end)
			s.salvage(s.tail.evidence)
		} else if bad := s.tail.bad; len(bad) > 0 && bad[len(bad)-1]+blockBytes > s.tail.end {
			// It looks like a torn tail, but the proof of a sync may be what was lost.
			s.found.add("%s cannot be read after byte %d", last.name(), s.tail.end)
			s.salvage(s.tail.evidence)
		}
	}
	for _, c := range unusable {
		s.unusable = append(s.unusable, c.sequence)
	}
	for _, c := range slices.Backward(unusable) {
		if c.segment == nil {
			continue
		}
		var found tail
		err := s.withFile(c.sequence, func(f disk.File, _ int64) (err error) {
			found, err = scanTail(f, c.segment)
			return err
		})
		if err != nil {
			return err
		}
		if found.stated {
			s.salvage(found.evidence)
			break
		}
	}
	for _, announced := range s.counters {
		if announced > s.state.Counter {
			s.found.add("the log's counter is %d, but it had reached %d", s.state.Counter, announced)
			s.state.Counter = announced
		}
	}
	s.state.Counter = max(s.state.Counter, s.stored.Counter)
	return nil
}

// judgeTail tells a torn write from one that may have been synced, unless the folder is suspect for more than a move.
func (s *survey) judgeTail(sectorBytes int64) {
	if len(s.chain) == 0 || s.suspicion().Cause != "" {
		return
	}
	last := s.chain[len(s.chain)-1]
	switch s.tail.kindOfTail(s.tail.data, last.seed, sectorBytes) {
	case garbled:
		s.garbled = true
	case damaged:
		s.found.add("%s is damaged after byte %d, in its last write", last.name(), s.tail.end)
		s.salvage(s.tail.evidence)
	case torn:
	}
}

// salvage takes what it can from a state that lies beyond the usable log. Commit
// is not among it, since entries of the usable log may have been replaced by then.
func (s *survey) salvage(beyond evidence) {
	if !beyond.stated || beyond.newest.Counter < s.state.Counter {
		return
	}
	s.state.Term, s.state.Vote, s.state.Counter = beyond.newest.Term, beyond.newest.Vote, beyond.newest.Counter
	if beyond.newest.Local != nil {
		s.state.Local = beyond.newest.Local
	}
}

// suspicion is the old and the new together.
func (s *survey) suspicion() suspicion {
	all := s.stored
	all.Moved = all.Moved || s.found.Moved
	if all.Cause == "" {
		all.Cause = s.found.Cause
	}
	all.Counter = s.state.Counter
	return all
}
