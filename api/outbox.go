package api

import (
	"bytes"
	"math"
	"strconv"
	"time"
)

const (
	// HeaderOutbox carries the OutboxReport of a request's first write, as in
	// "waiting=120, oldest_ms=3400, time_us=1893456000000000".
	HeaderOutbox = "Weir-Outbox"
	// HeaderOutboxError is on the answer to a request whose report could not be read.
	// The writes are handled as usual.
	HeaderOutboxError = "Weir-Outbox-Error"

	// PathOutbox needs a read token: GET ?gateway=, answered by GatewayOutbox.
	PathOutbox = "/v1/status/outbox"
	// PathUnsettled needs a read token: GET ?deadline=&after=, answered by UnsettledPage.
	PathUnsettled = "/v1/status/unsettled"
	// PathForgetOutbox needs an admin token: POST ForgetOutbox, answered by GatewayOutbox.
	PathForgetOutbox = "/v1/admin/forget-outbox"

	// MaxReportTimeUS is in the year 2112. It leaves room to count on in any language's numbers.
	MaxReportTimeUS = 1 << 52
)

// OutboxReport is a gateway's word on the writes that it has yet to send. It rides with
// a write or a CheckIn, and is not in the log. Only its Spelling bears on admission. The zero
// value is no report.
type OutboxReport struct {
	Given bool
	// AtLeast is set by a validator for the word of a retired key, which may be in anybody's hands.
	AtLeast bool
	// Spelling is the one that the sender holds references to. A write that states another than its gateway's is Rejected.
	// It needs no Given, and goes with every write, since an edge splits and joins requests.
	Spelling StatedSpelling
	// Waiting leaves out the writes of requests that are under way, this one included.
	// It should not be zero while another request hangs.
	Waiting uint32
	// OldestMS is the age of the oldest write that has not been acknowledged.
	OldestMS uint32
	// Source, unless it is zero, tells the outbox from others of its gateway.
	Source uint32
	// TimeUS is when the outbox counted, in microseconds since 1970. It rises with each
	// report. A report with none is taken to have been made when it arrives.
	TimeUS int64
}

// NewOutboxReport holds both figures to what a report can carry.
func NewOutboxReport(waiting int64, oldest time.Duration) OutboxReport {
	fit := func(n int64) uint32 { return uint32(min(max(n, 0), math.MaxUint32)) }
	return OutboxReport{Given: true, Waiting: fit(waiting), OldestMS: fit(oldest.Milliseconds())}
}

// AppendHeader appends the value of HeaderOutbox.
func (r OutboxReport) AppendHeader(dst []byte) []byte {
	dst = strconv.AppendUint(append(dst, "waiting="...), uint64(r.Waiting), 10)
	dst = strconv.AppendUint(append(dst, ", oldest_ms="...), uint64(r.OldestMS), 10)
	if r.Source != 0 {
		dst = strconv.AppendUint(append(dst, ", source="...), uint64(r.Source), 10)
	}
	if r.TimeUS > 0 {
		dst = strconv.AppendInt(append(dst, ", time_us="...), r.TimeUS, 10)
	}
	if r.Spelling != 0 {
		dst = strconv.AppendUint(append(dst, ", spelling="...), uint64(r.Spelling), 10)
	}
	return dst
}

// ParseOutboxHeader reads the value of HeaderOutbox, or says what is wrong with it. It
// passes over names that it does not know, allocates nothing and repeats none of the text.
func ParseOutboxHeader(text []byte) (r OutboxReport, problem string) {
	for member := range bytes.SplitSeq(text, []byte(",")) {
		name, value, _ := bytes.Cut(member, []byte("="))
		wide, ok := saturated(bytes.TrimSpace(value))
		number := uint32(min(wide, math.MaxUint32))
		switch string(bytes.TrimSpace(name)) {
		case "waiting":
			r.Waiting, r.Given = number, true
		case "oldest_ms":
			r.OldestMS = number
		case "source":
			r.Source = number
		case "time_us":
			r.TimeUS = wide
		case "spelling":
			r.Spelling = StatedSpelling(min(wide, math.MaxUint8))
		default:
			continue
		}
		if !ok {
			return OutboxReport{}, "waiting, oldest_ms, source, time_us and spelling must be whole numbers from 0, as in: waiting=120, oldest_ms=3400"
		}
	}
	if !r.Given {
		return OutboxReport{}, "waiting is missing, as in: waiting=120, oldest_ms=3400"
	}
	return r, ""
}

// saturated is strconv.ParseUint without the errors that it would allocate.
func saturated(digits []byte) (n int64, ok bool) {
	for _, c := range digits {
		if c < '0' || c > '9' {
			return 0, false
		}
		n = min(10*n+int64(c-'0'), MaxReportTimeUS)
	}
	return n, len(digits) > 0
}

// OutboxStatus is the writes that wait at all gateways, as the gateways report them.
type OutboxStatus struct {
	OutboxTotals
	// WithoutLargest leaves out the first of Largest, so no one gateway's word can raise it.
	WithoutLargest OutboxTotals `json:"without_largest"`
	// Largest are the gateways with the most writes waiting, in falling order.
	Largest []GatewayOutbox `json:"largest,omitempty"`
	// SilentGateways counts those with an outbox that had writes waiting and then stopped sending, which
	// the totals leave out. Silent are those of them that had most, in falling order.
	SilentGateways int             `json:"silent_gateways,omitempty"`
	Silent         []GatewayOutbox `json:"silent,omitempty"`
	Coverage       OutboxCoverage  `json:"coverage"`
}

// OutboxCoverage says which outboxes the totals speak for, and as of when.
type OutboxCoverage struct {
	// KnownSeconds is how far back the validators remember. An outbox that has not reported
	// within that time may be missing. It is zero until this validator has caught up with the others.
	KnownSeconds float64 `json:"known_seconds"`
	// Outboxes counts those that name a source, empty or not.
	Outboxes int `json:"outboxes"`
	// Stalest are those whose reports are oldest, in falling order of age. Nothing is known of what they have taken since.
	Stalest []StaleOutbox `json:"stalest,omitempty"`
}

// StaleOutbox is the age of an outbox's latest report. Another validator may have a later one.
type StaleOutbox struct {
	Gateway          string  `json:"gateway"`
	Source           uint32  `json:"source"`
	ReportAgeSeconds float64 `json:"report_age_seconds"`
}

// OutboxTotals adds up the reports of gateways that have writes waiting.
type OutboxTotals struct {
	Waiting  int64 `json:"waiting"`
	Gateways int   `json:"gateways"`
	// OldestSeconds includes the time since the report.
	OldestSeconds float64 `json:"oldest_seconds"`
	// GrowthPerSecond is the change in Waiting over the last few seconds.
	GrowthPerSecond float64 `json:"growth_per_s"`
	// ClearSeconds is when nothing will be waiting at that rate. It is zero unless Waiting falls.
	ClearSeconds float64 `json:"clear_seconds,omitempty"`
}

// GatewayOutbox is the sum of the latest reports of a gateway's outboxes.
type GatewayOutbox struct {
	Name string `json:"name"`
	// Reported is false if no validator in reach remembers a report.
	Reported      bool    `json:"reported"`
	Waiting       int64   `json:"waiting"`
	OldestSeconds float64 `json:"oldest_seconds"`
	// ReportAgeSeconds is that of the earliest report with writes waiting, or else of the latest.
	ReportAgeSeconds float64 `json:"report_age_seconds"`
	// Silent says that writes were waiting, and all of these outboxes have stopped sending.
	Silent bool `json:"silent,omitempty"`
	// These are in the answer about one gateway only. See OutboxCoverage for KnownSeconds.
	Outboxes     []SourceOutbox `json:"outboxes,omitempty"`
	KnownSeconds float64        `json:"known_seconds,omitempty"`
}

// SourceOutbox is one outbox's latest report. Source zero stands for all writers that name none.
type SourceOutbox struct {
	Source           uint32  `json:"source"`
	Waiting          int64   `json:"waiting"`
	OldestSeconds    float64 `json:"oldest_seconds"`
	ReportAgeSeconds float64 `json:"report_age_seconds"`
	// Silent says that it had writes waiting and then stopped sending. The cluster's totals leave it out.
	Silent bool `json:"silent,omitempty"`
}

// UnsettledPage lists gateways that may still hold a transfer from before a deadline, each with the
// outboxes that may. One that is not Reported has no known outbox.
type UnsettledPage struct {
	Gateways []GatewayOutbox `json:"gateways"`
	// Next is the after of the next page, or zero at the end. A page may be empty before that.
	Next uint32 `json:"next,omitempty"`
	// KnownSeconds is as in OutboxCoverage.
	KnownSeconds float64 `json:"known_seconds"`
}

// ForgetOutbox drops the last report of an outbox that is gone for good.
type ForgetOutbox struct {
	Gateway string `json:"gateway"`
	Source  uint32 `json:"source"`
}
