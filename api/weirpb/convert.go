package weirpb

import (
	"slices"

	"github.com/weirlog/weir/api"
)

// FromInfo converts an api.Info.
func FromInfo(i api.Info) *InfoResponse {
	x := &InfoResponse{
		LogId: i.LogID[:], Epoch: i.Epoch, EpochUnconfirmed: i.EpochUnconfirmed, Behind: i.Behind, Signatures: string(i.Signatures),
		Validator: i.Validator, Version: i.Version, Level: i.Level, Leads: i.Leads, Confirmed: i.Confirmed, UpgradedUnixMs: i.UpgradedAt.Milliseconds(),
	}
	for _, r := range i.Recoveries {
		x.Recoveries = append(x.Recoveries, &Recovery{
			Epoch: r.Epoch, FromEpoch: r.FromEpoch, KeptThrough: r.KeptThrough, Cut: r.Cut,
			LastTerm: r.LastTerm, LastPosition: r.LastPosition, InLog: r.InLog, Lossless: r.Lossless, Moved: r.Moved,
		})
	}
	for _, r := range i.Stretches {
		x.Stretches = append(x.Stretches, &Stretch{Id: r.ID, Epoch: r.Epoch, Term: r.Term})
	}
	return x
}

// API converts x. It fails if the log's identity is not 16 bytes.
func (x *InfoResponse) API() (api.Info, error) {
	logID, err := ParseID("log_id", x.GetLogId())
	if err != nil {
		return api.Info{}, err
	}
	info := api.Info{
		LogID: logID, Epoch: x.GetEpoch(), EpochUnconfirmed: x.GetEpochUnconfirmed(), Behind: x.GetBehind(), Signatures: api.Scheme(x.GetSignatures()),
		Validator: x.GetValidator(), Version: x.GetVersion(), Level: x.GetLevel(), Leads: x.GetLeads(), Confirmed: x.GetConfirmed(), UpgradedAt: api.TimeOf(x.GetUpgradedUnixMs()),
	}
	for _, r := range x.GetRecoveries() {
		info.Recoveries = append(info.Recoveries, api.Recovery{
			Epoch: r.GetEpoch(), FromEpoch: r.GetFromEpoch(), KeptThrough: r.GetKeptThrough(), Cut: r.GetCut(),
			LastTerm: r.GetLastTerm(), LastPosition: r.GetLastPosition(), InLog: r.GetInLog(), Lossless: r.GetLossless(), Moved: r.GetMoved(),
		})
	}
	for _, r := range x.GetStretches() {
		info.Stretches = append(info.Stretches, api.Stretch{ID: r.GetId(), Epoch: r.GetEpoch(), Term: r.GetTerm()})
	}
	return info, nil
}

// FromWrites builds a request.
func FromWrites(tag uint64, writes []api.Write) *WriteRequest {
	messages := make([]Write, len(writes))
	request := &WriteRequest{Tag: tag, Writes: make([]*Write, len(writes))}
	for i := range writes {
		w := &writes[i]
		messages[i] = Write{
			Gateway: w.Gateway, Id: w.ID[:], Payload: w.Payload,
			Signature: w.Signature, KeyVersion: w.KeyVersion, Void: w.Void, Bundle: FromBundle(api.BundlePlace{Bundle: w.Bundle}),
		}
		messages[i].SetOutbox(&w.Outbox)
		request.Writes[i] = &messages[i]
	}
	return request
}

// SetOutbox gives x a report, or none. It keeps a pointer into the report.
func (x *Write) SetOutbox(report *api.OutboxReport) {
	x.OutboxWaiting, x.OutboxOldestMs, x.OutboxSource, x.OutboxTimeUs = nil, report.OldestMS, report.Source, report.TimeUS
	if x.OutboxSpelling = uint32(report.Spelling); report.Given {
		x.OutboxWaiting = &report.Waiting
	}
}

var outcomes = [...]api.Outcome{
	Outcome_OUTCOME_COMMITTED: api.Committed,
	Outcome_OUTCOME_REFUSED:   api.Refused,
	Outcome_OUTCOME_UNKNOWN:   api.Unknown,
	Outcome_OUTCOME_INVALID:   api.Invalid,
}

// FromOutcome converts an api.Outcome.
func FromOutcome(o api.Outcome) Outcome { return Outcome(max(0, slices.Index(outcomes[:], o))) }

// API converts x. A value from a later version promises nothing, so it is unknown.
func (x Outcome) API() api.Outcome {
	if x <= Outcome_OUTCOME_UNSPECIFIED || int(x) >= len(outcomes) {
		return api.Unknown
	}
	return outcomes[x]
}

// API converts x.
func (x *Result) API() api.Result {
	return api.Result{
		Outcome: x.GetOutcome().API(), Position: x.GetPosition(), Duplicate: x.GetDuplicate(),
		Reason: api.Reason(x.GetReason()), RetryAfterMS: x.GetRetryAfterMs(), Pace: x.GetPace(),
		Scope: api.Scope(x.GetScope()), Field: x.GetField(), Message: x.GetMessage(), Void: x.GetVoid(), Bundles: x.GetBundles(), Slow: x.GetSlow(),
	}
}

// APIResults converts the results of x.
func (x *WriteResponse) APIResults() []api.Result {
	results := make([]api.Result, len(x.GetResults()))
	for i, result := range x.GetResults() {
		results[i] = result.API()
	}
	return results
}

// FromRecord converts an api.Record.
func FromRecord(r *api.Record) *Record {
	return &Record{
		Position: r.Position, Gateway: r.Gateway, Id: r.ID[:], KeyVersion: r.KeyVersion, Void: r.Void,
		Payload: r.Payload, Signature: r.Signature, Trimmed: r.Trimmed, TimeUnixMs: r.Time.Milliseconds(), BackedUp: r.BackedUp,
		Bundle: FromBundle(r.Bundle),
	}
}

// API converts x. It fails if the ID is not 16 bytes, or the bundle is malformed.
func (x *Record) API() (api.Record, error) {
	id, err := ParseID("id", x.GetId())
	if err != nil {
		return api.Record{}, err
	}
	var place api.BundlePlace
	if b := x.GetBundle(); b != nil {
		if place, err = ParseBundle(uint64(b.Index), uint64(b.Count), b.Seed); err != nil {
			return api.Record{}, err
		}
	}
	payload := x.GetPayload()
	if payload == nil && !x.GetTrimmed() { // protobuf leaves empty bytes out, and JSON would have null
		payload = []byte{}
	}
	return api.Record{
		Position: x.GetPosition(), Gateway: x.GetGateway(), ID: id, KeyVersion: x.GetKeyVersion(), Void: x.GetVoid(),
		Payload: payload, Signature: x.GetSignature(), Trimmed: x.GetTrimmed(), Time: api.TimeOf(x.GetTimeUnixMs()),
		BackedUp: x.BackedUp, Bundle: place,
	}, nil
}

// API converts x. It fails if a record's ID is not 16 bytes.
func (x *Page) API() (api.Page, error) {
	page := api.Page{Records: make([]api.Record, len(x.GetRecords())), Next: x.GetNext(), Last: x.GetLast(), Undated: x.GetUndated(), UndatedUnknown: x.GetUndatedUnknown()}
	for i, record := range x.GetRecords() {
		var err error
		if page.Records[i], err = record.API(); err != nil {
			return api.Page{}, err
		}
	}
	cursor, err := api.ParseCursor(x.GetCursor())
	page.Cursor = cursor
	return page, err
}

// FromFilter converts an api.Filter.
func FromFilter(f api.Filter) *Filter {
	p := f.Params()
	return &Filter{
		Since: p["since"], Until: p["until"], CreatedSince: p["created_since"], CreatedUntil: p["created_until"],
		Undated: p["undated"], Gateway: p["gateway"], Shard: p["shard"],
	}
}

// API converts and checks x.
func (x *Filter) API() (api.Filter, *api.Error) {
	message := x.ProtoReflect()
	return api.ParseFilter(func(name string) string {
		return message.Get(message.Descriptor().Fields().ByTextName(name)).String()
	})
}

// ParseID converts the bytes of the named field, which must be 16.
func ParseID(field string, id []byte) (api.ID, *api.Error) {
	if len(id) != len(api.ID{}) {
		return api.ID{}, api.FieldErrorf(api.Malformed, field, "must be %d bytes, not %d", len(api.ID{}), len(id))
	}
	return api.ID(id), nil
}
