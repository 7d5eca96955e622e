package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const historyVersion = 4

// instant is a time in nanoseconds since 1970, kept on the recorder's monotonic clock.
type instant = time.Duration

var processStart = time.Now()

func now() instant { return instant(processStart.UnixNano()) + time.Since(processStart) }

// history is what clients sent and saw. Its file is a series of such objects, one a line, which add up.
type history struct {
	Header      *header      `json:"header,omitempty"`
	StageStarts []stageStart `json:"marks,omitempty"`
	Requests    []request    `json:"requests,omitempty"`
	Reads       []read       `json:"reads,omitempty"`
	Lookups     []lookup     `json:"lookups,omitempty"`
	Searches    []search     `json:"searches,omitempty"`
	Strays      []stray      `json:"strays,omitempty"`
	Replays     []replay     `json:"replays,omitempty"`
	Silences    []silence    `json:"silences,omitempty"`
	Samples     []sample     `json:"samples,omitempty"`
	Probes      []probe      `json:"probes,omitempty"`
	Faults      []fault      `json:"faults,omitempty"`
	Processes   []process    `json:"processes,omitempty"`
	Ledgers     []ledger     `json:"ledgers,omitempty"`
	Transfers   []held       `json:"transfers,omitempty"` // the outboxes' records, as often as they were read
}

type header struct {
	Version   int      `json:"version"`
	Endpoints []string `json:"endpoints"`
	Initial   status   `json:"initial"`
	Proxies   int      `json:"proxies,omitempty"`
	Edges     int      `json:"edges,omitempty"`
}

type stage string

const (
	stageSteady stage = "steady" // overload has settled, and there are no faults yet
	stageFaults stage = "faults"
	stageCalm   stage = "calm" // faults are undone, and the load is below capacity
	stageAudit  stage = "audit"
	stageDone   stage = "done"
)

type stageStart struct {
	Stage stage   `json:"stage"`
	At    instant `json:"at"`
}

type span struct {
	Start instant `json:"start"`
	End   instant `json:"end"`
}

func (s span) length() time.Duration { return s.End - s.Start }
func (s span) holds(at instant) bool { return s.Start <= at && at < s.End }

// call is one HTTP exchange with the endpoint whose index is Node. Proxies are numbered after the validators, and edges last.
// HTTP is 0 if no answer came.
type call struct {
	span
	Node       int    `json:"node"`
	HTTP       int    `json:"http,omitempty"`
	Epoch      string `json:"epoch,omitempty"`
	RetryAfter string `json:"retry_after,omitempty"`
	Resent     bool   `json:"resent,omitempty"` // by a proxy, after a first copy got no answer
}

type class string

const (
	classLight    class = "light"
	classHeavy    class = "heavy"
	classFlood    class = "flood"
	classMischief class = "mischief"
	classOrdered  class = "ordered"
)

type request struct {
	call
	Class    class     `json:"class"`
	Batch    bool      `json:"batch,omitempty"`
	Order    *order    `json:"order,omitempty"`
	Attempts []attempt `json:"attempts"`
}

// order is the API's member of that name.
type order struct {
	Sequence string `json:"sequence,omitempty"`
	Offset   int    `json:"offset,omitempty"`
	Epoch    int64  `json:"epoch,omitempty"`
}

type key struct {
	Gateway string `json:"gateway"`
	ID      string `json:"id"`
}

// digest stands for every field of a write.
type digest uint64

type attempt struct {
	key
	result
	Digest digest `json:"digest"`
	Flaw   string `json:"flaw,omitempty"` // the reason for which it deserves to be called invalid
	// After is the write that this one follows in every ordered request that has carried it.
	After digest `json:"after,omitempty"`
	// Trace is the start of a committed write's signature, which is the one part of it that the log stores as it came.
	Trace []byte `json:"trace,omitempty"`
}

const traceBytes = 16

type outcome string

const (
	committed  outcome = "committed"
	refused    outcome = "refused"
	unknown    outcome = "unknown"
	invalid    outcome = "invalid"
	unanswered outcome = "unanswered" // the recorder's own: no result arrived
	unsent     outcome = "unsent"     // the recorder's own: no connection was made
)

type result struct {
	Outcome      outcome `json:"outcome"`
	Reason       string  `json:"reason,omitempty"`
	Position     uint64  `json:"position,omitempty"`
	Duplicate    bool    `json:"duplicate,omitempty"`
	RetryAfterMS int64   `json:"retry_after_ms,omitempty"`
	Pace         float64 `json:"pace,omitempty"`
	Scope        string  `json:"scope,omitempty"`
}

func (r result) final() bool { return r.Outcome == committed || r.Outcome == invalid }

type entry struct {
	Position uint64 `json:"p"`
	Digest   digest `json:"d"`
	Time     unixMS `json:"t,omitempty"`
	// Foreign says that an outbox or the background load signed the record, so the history has no attempt at it.
	Foreign bool `json:"f,omitempty"`
}

// unixMS is a record's time, or an end of a range. 0 is none.
type unixMS int64

func (t unixMS) instant() instant { return instant(t) * time.Millisecond }

type readKind string

const (
	readPage      readKind = "page"
	readTail      readKind = "tail" // one stretch of a tail
	readAudit     readKind = "audit"
	readAnonymous readKind = "anonymous" // a page asked for with a token that was never issued
)

type failure struct {
	Reason string `json:"reason,omitempty"`
	First  uint64 `json:"first_position,omitempty"`
}

type read struct {
	call
	failure
	Kind        readKind `json:"kind"`
	From        uint64   `json:"from"`
	MinPosition uint64   `json:"min_position,omitempty"`
	Entries     []entry  `json:"entries,omitempty"`
	Next        uint64   `json:"next,omitempty"`
	Last        uint64   `json:"last,omitempty"`
}

type lookup struct {
	call
	key
	failure
	MinPosition uint64 `json:"min_position,omitempty"`
	Found       entry  `json:"found"`
	Trimmed     bool   `json:"trimmed,omitempty"`
	// Own says that a signature stood in for the token, and Forged that another key made it.
	Own    bool `json:"own,omitempty"`
	Forged bool `json:"forged,omitempty"`
}

type filter struct {
	Since   unixMS `json:"since,omitempty"`
	Until   unixMS `json:"until,omitempty"`
	Gateway string `json:"gateway,omitempty"`
	// ByID makes the range one for the time in a record's ID.
	ByID           bool `json:"by_id,omitempty"`
	IncludeUndated bool `json:"include_undated,omitempty"`
}

// search is a filtered page, or all that a filtered tail sent.
type search struct {
	read
	Filter  filter `json:"filter"`
	Undated uint64 `json:"undated,omitempty"`
}

// stray is a request that named another log.
type stray struct {
	call
	failure
	Write digest `json:"write,omitempty"`
}

// replay is what came of three commands that set one gateway's weight, each with its ticket.
// Held was begun first and sent last. First and then the last one ran, and First was sent again.
type replay struct {
	First  commandAnswer `json:"first"`
	Repeat commandAnswer `json:"repeat"`
	Held   commandAnswer `json:"held"`
	// Listing shows the Weight afterwards. Its span begins with a linearizable read at the same validator.
	Listing call    `json:"listing"`
	Weight  float64 `json:"weight"`
}

type commandAnswer struct {
	call
	Message string `json:"message,omitempty"`
	Ticket  string `json:"ticket,omitempty"`
}

// silence is a wait of over a second between two lines of a tail.
type silence struct{ call }

// probe is a request for /healthz. It tells a slow product from a stopped process or a starved machine.
type probe struct{ call }

type sample struct {
	call
	Status status `json:"status"`
}

// fault lasts from when it was fully in force until its undoing began.
type fault struct {
	span
	Name  string `json:"name"`
	Nodes []int  `json:"nodes,omitempty"`
	// Tolerable says that a connected majority of current voters was left alone.
	Tolerable bool `json:"tolerable,omitempty"`
	// Blocked nodes cannot have a new write on a majority of disks in less than Floor, while the fault lasts.
	Blocked []int         `json:"blocked,omitempty"`
	Floor   time.Duration `json:"floor,omitempty"`
	Full    *fullDisks    `json:"full,omitempty"`
	// Out has the answers of /readyz, at the fault's end, from the nodes that it should have put out of service.
	Out []call `json:"out,omitempty"`
	// Skew is how far the nodes' clocks were set ahead.
	Skew time.Duration `json:"skew,omitempty"`
}

// fullDisks is what was seen while a majority's disks were full.
type fullDisks struct {
	Gained   [][]byte `json:"gained"` // for each node, the bytes that its log's files gained
	Commands []call   `json:"commands,omitempty"`
}

// process is one life of a validator.
type process struct {
	span
	Node     int    `json:"node"`
	Crash    string `json:"crash,omitempty"` // how it ended, if it did so by itself
	LogBytes int64  `json:"log_bytes"`
}

// historyWriter appends to a history file from many goroutines.
type historyWriter struct {
	// lightSentAt is when the light gateways' latest commit was sent, which is nearly always a first attempt.
	lightSentAt atomic.Int64

	mu     sync.Mutex
	file   *os.File
	buffer *bufio.Writer
	err    error
}

func createHistory(path string) (*historyWriter, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &historyWriter{file: file, buffer: bufio.NewWriterSize(file, 1<<20)}, nil
}

func (w *historyWriter) add(part history) {
	for _, r := range part.Requests {
		if r.Class == classLight && slices.ContainsFunc(r.Attempts, func(a attempt) bool { return a.Outcome == committed && !a.Duplicate }) {
			w.lightSentAt.Store(int64(r.Start))
		}
	}
	line, err := json.Marshal(part)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.buffer.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

func (w *historyWriter) beginStage(s stage) {
	fmt.Fprintf(os.Stderr, "%s %s\n", clock(now()), s)
	w.add(history{StageStarts: []stageStart{{s, now()}}})
}

func (w *historyWriter) close() error { return errors.Join(w.err, w.buffer.Flush(), w.file.Close()) }

func loadHistory(path string) (*history, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	whole := &history{}
	for n := 1; ; n++ {
		var part history
		if err := decoder.Decode(&part); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%s: object %d: %w", path, n, err)
		}
		whole.merge(part)
	}
	if whole.Header == nil || whole.Header.Version != historyVersion {
		return nil, fmt.Errorf("%s is not a history of version %d", path, historyVersion)
	}
	if whole.at(stageDone) == 0 {
		return nil, fmt.Errorf("%s: the recording did not finish", path)
	}
	return whole, nil
}

func (h *history) merge(part history) {
	if part.Header != nil {
		h.Header = part.Header
	}
	h.StageStarts = append(h.StageStarts, part.StageStarts...)
	h.Requests = append(h.Requests, part.Requests...)
	h.Reads = append(h.Reads, part.Reads...)
	h.Lookups = append(h.Lookups, part.Lookups...)
	h.Searches = append(h.Searches, part.Searches...)
	h.Strays = append(h.Strays, part.Strays...)
	h.Replays = append(h.Replays, part.Replays...)
	h.Silences = append(h.Silences, part.Silences...)
	h.Samples = append(h.Samples, part.Samples...)
	h.Probes = append(h.Probes, part.Probes...)
	h.Faults = append(h.Faults, part.Faults...)
	h.Processes = append(h.Processes, part.Processes...)
	h.Ledgers = append(h.Ledgers, part.Ledgers...)
	h.Transfers = append(h.Transfers, part.Transfers...)
}

// at returns when a stage began, or 0 if it never did.
func (h *history) at(s stage) instant {
	for _, m := range h.StageStarts {
		if m.Stage == s {
			return m.At
		}
	}
	return 0
}

// clock prints an instant in UTC, to match against the validators' own output.
func clock(at instant) string { return time.Unix(0, int64(at)).UTC().Format("15:04:05.000") }

func (c call) String() string {
	return fmt.Sprintf("endpoint %d at %s for %v, HTTP %d", c.Node, clock(c.Start), c.length().Round(time.Millisecond), c.HTTP)
}
