package api

import (
	"bytes"
	"math"
	"strconv"
	"time"
)

const (
	// HeaderOutbox carries the OutboxReport of a request's first write, as in
	// "waiting=120, oldest_ms=3400". It is a header so that release 0.1.0 ignores it.
	HeaderOutbox = "Weir-Outbox"
	// HeaderOutboxError is on the answer to a request whose report could not be read.
	// The writes are handled as usual.
	HeaderOutboxError = "Weir-Outbox-Error"

	// PathOutbox needs a read token: GET ?gateway=, answered by GatewayOutbox.
	PathOutbox = "/v1/status/outbox"
)

// OutboxReport is a gateway's word on the writes that it has yet to send. It rides with
// a write or a CheckIn, is not stored, and has no bearing on admission. The zero
// value is no report.
type OutboxReport struct {
	Given bool
	// AtLeast is set by a validator for the word of a retired key, which may be in anybody's hands.
	AtLeast bool
	// Waiting leaves out the writes of requests that are under way, this one included.
	Waiting uint32
	// OldestMS is the age of the oldest write that has not been acknowledged.
	OldestMS uint32
	// Source, unless it is zero, tells the outbox from others of its gateway.
	Source uint32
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
	return dst
}

// ParseOutboxHeader reads the value of HeaderOutbox, or says what is wrong with it. It
// passes over names that it does not know, allocates nothing and repeats none of the text.
func ParseOutboxHeader(text []byte) (r OutboxReport, problem string) {
	for member := range bytes.SplitSeq(text, []byte(",")) {
		name, value, _ := bytes.Cut(member, []byte("="))
		number, ok := saturated(bytes.TrimSpace(value))
		switch string(bytes.TrimSpace(name)) {
		case "waiting":
			r.Waiting, r.Given = number, true
		case "oldest_ms":
			r.OldestMS = number
		case "source":
			r.Source = number
		default:
			continue
		}
		if !ok {
			return OutboxReport{}, "waiting, oldest_ms and source must be whole numbers from 0, as in: waiting=120, oldest_ms=3400"
		}
	}
	if !r.Given {
		return OutboxReport{}, "waiting is missing, as in: waiting=120, oldest_ms=3400"
	}
	return r, ""
}

// saturated is strconv.ParseUint without the errors that it would allocate.
func saturated(digits []byte) (n uint32, ok bool) {
	for _, c := range digits {
		if c < '0' || c > '9' {
			return 0, false
		}
		n = uint32(min(10*uint64(n)+uint64(c-'0'), math.MaxUint32))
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
	// SilentGateways counts those that had writes waiting and then stopped sending, which
	// the totals leave out. Silent are those of them that had most, in falling order.
	SilentGateways int             `json:"silent_gateways,omitempty"`
	Silent         []GatewayOutbox `json:"silent,omitempty"`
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

// GatewayOutbox is a gateway's latest report, or the sum of those of its outboxes.
type GatewayOutbox struct {
	Name string `json:"name"`
	// Reported is false if the validator has heard none since it started.
	Reported         bool    `json:"reported"`
	Waiting          int64   `json:"waiting"`
	OldestSeconds    float64 `json:"oldest_seconds"`
	ReportAgeSeconds float64 `json:"report_age_seconds"`
	// Silent says that the gateway had writes waiting and then stopped sending.
	// The totals leave it out.
	Silent bool `json:"silent,omitempty"`
}
