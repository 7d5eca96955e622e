package main

import (
	"io"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"
)

// Indexes into the requests and reads of soundHistory.
const (
	reqFirst = iota
	reqHeavy
	reqFlood
	reqRefused
	reqForged
	reqStalled
	reqRetried
	reqResent
	reqConflict
	reqReserved
	reqNoSpace
	reqOrdered
	reqFollowing
	reqOtherEpoch
	reqOut
	reqInDoubt
	reqDated
	reqTooOld
	reqBehind
	reqProxied
	reqProxiedNoSpace
)

// These are UUIDv7s of the first millisecond.
const earlierID, laterID = "00000000-0001-7000-8000-000000000000", "00000000-0001-7001-8000-000000000000"

const (
	readDefault = iota
	readLocal
	readNoToken
	readFinal
	readWhileFull
	readOldest
)

// Indexes into its searches.
const (
	searchRange = iota
	searchUndated
	searchTrimmed
)

func ms(n int) instant { return time.Duration(n) * time.Millisecond }

func answered(start, end, status int) call {
	return call{span: span{ms(start), ms(end)}, HTTP: status, Epoch: "1", RetryAfter: "1"}
}

func sent(c call, cl class, id string, d digest, r result) request {
	return request{call: c, Class: cl, Attempts: []attempt{{key: key{string(cl), id}, Digest: d, result: r}}}
}

func inOrder(o order, req request) request {
	req.Order, req.Batch = &o, true
	return req
}

// soundHistory is of one endpoint. It breaks no promise, and exercises all but those that need a retention by age or wrong times.
func soundHistory() *history {
	initial := status{Epoch: 1, Phase: "leader", Ready: true, First: 1, Validators: []peer{{"v1", true, true}}}
	initial.Bound.Writes, initial.Bound.Bytes, initial.Retention.Bytes = 1, 1000, 1000
	stalled, end := initial, initial
	stalled.Ready, stalled.Last, stalled.Ingress.Writes = false, 3, 1
	end.First, end.Last = 2, 7
	log := []entry{{1, 101, 105, false}, {2, 102, 205, false}, {3, 103, 305, false}, {4, 106, 0, false}, {5, 109, 7605, false}, {6, 111, 9105, false}, {7, 112, 9105, false}}
	stored := []byte("the signature of g")

	h := &history{
		Header:      &header{historyVersion, []string{"http://v1"}, initial, 1, 0},
		StageStarts: []stageStart{{stageSteady, ms(1)}, {stageFaults, ms(1000)}, {stageCalm, ms(9000)}, {stageAudit, ms(9500)}, {stageDone, ms(99_000)}},
		Requests: []request{
			reqFirst:    sent(answered(100, 110, 200), classLight, "a", 101, result{Outcome: committed, Position: 1}),
			reqHeavy:    sent(answered(200, 210, 200), classHeavy, "b", 102, result{Outcome: committed, Position: 2}),
			reqFlood:    sent(answered(300, 310, 200), classFlood, "c", 103, result{Outcome: committed, Position: 3}),
			reqRefused:  sent(answered(400, 401, 429), classFlood, "d", 104, result{Outcome: refused, Reason: "over_share", RetryAfterMS: 50}),
			reqForged:   sent(answered(500, 501, 401), classMischief, "e", 105, result{Outcome: invalid, Reason: "bad_signature"}),
			reqStalled:  sent(answered(2000, 3000, 504), classLight, "f", 106, result{Outcome: unknown, Reason: "leader_lost"}),
			reqRetried:  sent(answered(7000, 7010, 200), classLight, "f", 106, result{Outcome: committed, Position: 4, Duplicate: true}),
			reqResent:   sent(answered(9800, 9810, 200), classLight, "a", 101, result{Outcome: committed, Position: 1, Duplicate: true}),
			reqConflict: sent(answered(9900, 9910, 409), classLight, "a", 107, result{Outcome: invalid, Reason: "conflict", Position: 1}),
			reqReserved: sent(answered(7600, 7610, 200), classLight, "g", 109, result{Outcome: committed, Position: 5}),
			reqNoSpace:  sent(answered(8700, 8701, 503), classLight, "h", 110, result{Outcome: refused, Reason: "no_space", RetryAfterMS: 50}),

			reqOrdered:    inOrder(order{Sequence: "s"}, sent(answered(9100, 9110, 200), classOrdered, "i", 111, result{Outcome: committed, Position: 6})),
			reqFollowing:  inOrder(order{Sequence: "s", Offset: 1}, sent(answered(9101, 9110, 200), classOrdered, "j", 112, result{Outcome: committed, Position: 7})),
			reqOtherEpoch: inOrder(order{Epoch: 2}, sent(answered(9200, 9201, 200), classOrdered, "k", 113, result{Outcome: refused, Reason: "wrong_epoch", RetryAfterMS: 50})),
			reqOut:        sent(answered(3500, 3501, 503), classLight, "l", 114, result{Outcome: refused, Reason: "no_leader", RetryAfterMS: 50, Scope: "validator"}),
			reqInDoubt:    sent(answered(3510, 3511, 504), classLight, "f", 106, result{Outcome: unknown, Reason: "timed_out", RetryAfterMS: 50, Scope: "validator"}),

			reqDated:  sent(answered(50, 60, 504), classMischief, laterID, 116, result{Outcome: unknown, Reason: "leader_lost"}),
			reqTooOld: sent(answered(9950, 9960, 410), classMischief, earlierID, 117, result{Outcome: invalid, Reason: tooOld, Position: 1}),
			reqBehind: sent(answered(9970, 9980, 200), classLight, "a", 101, result{Outcome: committed, Position: 1, Duplicate: true}),
		},
		Reads: []read{
			readDefault:   {call: answered(600, 610, 200), Kind: readPage, From: 1, Entries: slices.Clone(log[:3]), Next: 4, Last: 3},
			readLocal:     {call: answered(2600, 2610, 200), Kind: readPage, From: 3, MinPosition: 3, Entries: slices.Clone(log[2:3]), Next: 4, Last: 3},
			readNoToken:   {call: answered(700, 701, 401), Kind: readAnonymous},
			readFinal:     {call: answered(9700, 9710, 200), Kind: readAudit, Entries: slices.Clone(log[1:]), Next: 8, Last: 7},
			readWhileFull: {call: answered(8800, 8810, 200), Kind: readPage, From: 5, Entries: slices.Clone(log[4:5]), Next: 6, Last: 5},
			readOldest:    {call: answered(9970, 9980, 200), Kind: readPage, Entries: slices.Clone(log[1:2]), Next: 3, Last: 7},
		},
		Lookups: []lookup{
			{call: answered(800, 810, 200), key: key{"light", "a"}, Found: log[0]},
			{call: answered(800, 810, 200), key: key{"light", "a"}, Found: log[0], Own: true},
			{call: answered(800, 810, 401), key: key{"light", "a"}, failure: failure{Reason: "bad_signature"}, Own: true, Forged: true},
		},
		Searches: []search{
			searchRange:   {read{call: answered(900, 910, 200), Kind: readPage, Entries: slices.Clone(log[1:2]), Next: 3, Last: 3}, filter{Since: 205, Until: 305}, 0},
			searchUndated: {read{call: answered(9300, 9310, 200), Kind: readTail, Entries: slices.Clone(log[3:4]), Next: 5}, filter{Since: 400, Until: 500, Gateway: "light", IncludeUndated: true}, 0},
			searchTrimmed: {read{call: answered(9700, 9710, 410), Kind: readPage, failure: failure{"trimmed", 2}}, filter{Since: 205}, 0},
		},
		Strays: []stray{{call{HTTP: 503}, failure{Reason: "wrong_log"}, 115}},
		Replays: []replay{{
			First:   commandAnswer{call: answered(1000, 1010, 200), Message: "done"},
			Repeat:  commandAnswer{call: answered(1020, 1030, 200), Message: "done"},
			Held:    commandAnswer{call: answered(1030, 1040, 409)},
			Listing: answered(1040, 1050, 200), Weight: lastWeight,
		}},
		Silences: []silence{{answered(10_000, 14_000, 200)}},
		Samples:  []sample{{answered(2500, 2501, 200), stalled}, {answered(9600, 9601, 200), end}},
		Faults: []fault{
			{span: span{ms(1900), ms(4000)}, Name: "majority", Blocked: []int{0}, Floor: stallTime, Out: []call{answered(4000, 4001, 503)}},
			{span: span{ms(1900), ms(7500)}, Name: "minority", Tolerable: true},
			{span: span{ms(7550), ms(8900)}, Name: "full", Nodes: []int{0}, Full: &fullDisks{[][]byte{stored}, []call{answered(8900, 8910, 200)}}},
			{span: span{ms(7650), ms(8900)}, Name: "no room", Nodes: []int{0}, Full: &fullDisks{Gained: [][]byte{nil}}},
			{span: span{ms(9000), ms(9400)}, Name: "clocks", Skew: day},
		},
		Processes: []process{{span: span{0, ms(99_000)}, LogBytes: 500}},
		Ledgers:   soundDrill().Ledgers,
		Transfers: soundDrill().Log,
	}
	for _, req := range []int{reqRetried, reqNoSpace} {
		proxied := h.Requests[req]
		proxied.Node, proxied.Attempts = 1, slices.Clone(proxied.Attempts)
		h.Requests = append(h.Requests, proxied)
	}
	h.answer(reqFollowing).After = 111
	h.answer(reqReserved).Trace = stored[:traceBytes]
	h.Requests[reqForged].Attempts[0].Flaw = "bad_signature"
	return h
}

func (h *history) answer(req int) *attempt { return &h.Requests[req].Attempts[0] }

// alsoHolds adds a record to the final reading.
func (h *history) alsoHolds(d digest) {
	h.Reads[readFinal].Entries = append(h.Reads[readFinal].Entries, entry{Position: 8, Digest: d})
}

// commitMore adds so many committed attempts to a request.
func (h *history) commitMore(req, count int) {
	h.Requests[req].Attempts = slices.Repeat(h.Requests[req].Attempts, 1+count)
}

// refuseAsOutOfOrder makes a request an ordered one, whose only write gets that refusal.
func (h *history) refuseAsOutOfOrder(req, offset int) {
	h.Requests[req] = inOrder(order{Sequence: "other", Offset: offset}, h.Requests[req])
	h.Requests[req].HTTP, h.answer(req).result = 200, result{Outcome: refused, Reason: "out_of_order", RetryAfterMS: 10}
}

// retainByAge leaves the trim in the history with no cause but the wrong clock.
func (h *history) retainByAge() {
	h.Header.Initial.Retention.Bytes, h.Header.Initial.Retention.Seconds = 0, 3600
}

// misdate gives the last two records the times of clocks that were a day ahead, and has a later search find them.
func (h *history) misdate() {
	h.Faults = append(h.Faults, fault{span: span{ms(-60_000), ms(9200)}, Name: believedClocks, Skew: day})
	last := h.Reads[readFinal].Entries[4:]
	for i := range last {
		last[i].Time += unixMS(day.Milliseconds())
	}
	found := read{call: answered(13_000, 13_010, 200), Kind: readPage, From: 6, Entries: slices.Clone(last), Next: 8, Last: 7}
	h.Searches = append(h.Searches, search{found, filter{Since: last[0].Time}, 0})
}

// starveAfterTheFaults has a class of gateways refused in the overload that follows them.
func (h *history) starveAfterTheFaults(cl class) {
	h.Faults = append(h.Faults, fault{span: span{ms(20_000), ms(35_000)}, Name: noFault})
	h.Requests = append(h.Requests,
		sent(answered(30_000, 30_001, 429), cl, "m", 118, h.answer(reqRefused).result),
		sent(answered(30_000, 30_010, 200), classFlood, "n", 119, result{Outcome: committed, Position: 8}))
}

var planted = map[string]func(*history){
	"acknowledged writes survive":                  func(h *history) { h.Reads[readFinal].Entries = h.Reads[readFinal].Entries[:2] },
	"no acknowledgement without a majority":        func(h *history) { h.answer(reqStalled).result = result{Outcome: committed, Position: 4} },
	"commits go on without a minority":             func(h *history) { h.Faults[1].End = ms(6000) },
	"a majority with no room acknowledges nothing": func(h *history) { h.Faults[3].Start = ms(7550) },
	"full disks acknowledge only what they store":  func(h *history) { h.Faults[2].Full.Gained[0] = nil },
	"a full majority refuses with no_space":        func(h *history) { h.answer(reqNoSpace).result = h.answer(reqStalled).result },
	"reads, commands and trims work on full disks": func(h *history) { h.Faults[2].Full.Commands[0].HTTP = 504 },
	"one order":                               func(h *history) { h.Reads[readLocal].Entries[0].Digest = 102 },
	"no gaps":                                 func(h *history) { h.Reads[readDefault].Entries = slices.Delete(h.Reads[readDefault].Entries, 1, 2) },
	"later writes come later":                 func(h *history) { h.Requests[reqFirst].span = span{ms(250), ms(260)} },
	"default reads are current":               func(h *history) { h.Reads[readDefault].Last = 2 },
	"lookups find acknowledged writes":        func(h *history) { h.Lookups[0].HTTP = 404 },
	"min_position is honoured":                func(h *history) { h.Reads[readLocal].Last = 2 },
	"min_position needs no leader":            func(h *history) { h.Reads[readLocal].HTTP = 503 },
	"never twice":                             func(h *history) { h.alsoHolds(106) },
	"a resend gets its first position":        func(h *history) { h.answer(reqResent).Duplicate = false },
	"a reused ID is a conflict":               func(h *history) { h.answer(reqConflict).result = h.answer(reqResent).result },
	"IDs outlive a trim":                      func(h *history) { h.answer(reqResent).result = result{Outcome: committed, Position: 6} },
	"too_old is true and final":               func(h *history) { h.alsoHolds(117) },
	"only retention trims":                    func(h *history) { h.Header.Initial.Retention.Bytes = 0 },
	"the log holds only what was sent":        func(h *history) { h.alsoHolds(105) },
	"a refused attempt never commits":         func(h *history) { h.alsoHolds(104) },
	"bad writes are rejected, and only those": func(h *history) { h.answer(reqForged).Flaw = "" },
	"answers carry their status and hint":     func(h *history) { h.answer(reqRefused).RetryAfterMS = 0 },
	"refusals come at once":                   func(h *history) { h.Requests[reqRefused].End = ms(900) },
	"every write is answered in 5 s":          func(h *history) { h.Requests[reqStalled].End = ms(9000) },
	"light gateways are served":               func(h *history) { h.answer(reqFirst).result = h.answer(reqRefused).result },
	"heavy gateways share the rest":           func(h *history) { h.answer(reqHeavy).result = h.answer(reqRefused).result },
	"the bound holds, as validators count":    func(h *history) { h.Samples[0].Status.Ingress.Unresolved = 1 },
	"the bound holds, as gateways count": func(h *history) {
		h.Requests = append(h.Requests, sent(answered(2100, 3100, 504), classLight, "g", 108, h.answer(reqStalled).result))
	},
	"the backlog drains in 60 s":       func(h *history) { h.Samples[1].span = span{ms(70_000), ms(70_001)} },
	"every validator comes back whole": func(h *history) { h.Samples[1].Status.Validators = []peer{{"v1", false, true}} },
	"tails are kept alive":             func(h *history) { h.Silences[0].End = ms(19_000) },
	"reads need a token":               func(h *history) { h.Reads[readNoToken].HTTP = 200 },
	"the epoch stays":                  func(h *history) { h.Requests[reqRetried].Epoch = "2" },
	"no crash, and no flood of output": func(h *history) { h.Processes[0].LogBytes = 5 << 20 },

	"a gateway's key finds its own writes":     func(h *history) { h.Lookups[1].HTTP = 404 },
	"ordered writes keep their order":          func(h *history) { h.answer(reqOrdered).After, h.answer(reqFollowing).After = 112, 0 },
	"an ordered request commits a prefix":      func(h *history) { h.answer(reqOrdered).result = h.answer(reqRefused).result },
	"an ordered request keeps to its epoch":    func(h *history) { h.alsoHolds(113) },
	"times never go back":                      func(h *history) { h.Reads[readFinal].Entries[5].Time = 9104 },
	"times are true":                           func(h *history) { h.Reads[readFinal].Entries[5].Time += unixMS(day.Milliseconds()) },
	"a wrong clock deletes nothing":            (*history).retainByAge,
	"filtered reads miss nothing":              func(h *history) { h.Searches[searchRange].Entries = nil },
	"filtered reads add nothing":               func(h *history) { h.Searches[searchRange].Filter.Since++ },
	"a validator out of service says so":       func(h *history) { h.answer(reqOut).Scope = "" },
	"a request for another log is refused":     func(h *history) { h.Strays[0].call = answered(1, 2, 200) },
	"a command takes effect once, and in turn": func(h *history) { h.Replays[0].Weight = firstWeight },

	"filtered reads find wrongly dated records": func(h *history) {
		h.misdate()
		h.Searches[len(h.Searches)-1].Entries = nil
	},
	"no ID is forgotten early":                         func(h *history) { h.Header.Initial.Retention.Remember = 10 },
	"no ID commits again behind the horizon":           func(h *history) { h.answer(reqBehind).result = result{Outcome: committed, Position: 8} },
	"proxies route around faults":                      func(h *history) { h.answer(reqProxied).result = h.answer(reqOut).result },
	"outboxes get each transfer in once, and in order": func(h *history) { h.Transfers = h.Transfers[:3] },
}

// alsoPlanted are further ways to break the promises that have several parts.
var alsoPlanted = []struct {
	promise, how string
	plant        func(*history)
}{
	{"a gateway's key finds its own writes", "a forger is served", func(h *history) { h.Lookups[1].Forged = true }},
	{"a gateway's key finds its own writes", "the right key is rejected", func(h *history) { h.Lookups[2].Forged = false }},
	{"proxies route around faults", "a refusal is not passed on", func(h *history) { h.answer(reqProxiedNoSpace).result = result{Outcome: unanswered} }},
	{"answers carry their status and hint", "a resent write is refused", func(h *history) { h.Requests[reqProxiedNoSpace].Resent = true }},
	{"outboxes get each transfer in once, and in order", "out of order", func(h *history) { slices.Reverse(h.Ledgers[0].Transfers) }},
	{"too_old is true and final", "the record is still kept", func(h *history) { h.answer(reqTooOld).Position = 2 }},
	{"too_old is true and final", "a random ID", func(h *history) { h.answer(reqTooOld).ID = randomID().String() }},
	{"too_old is true and final", "no later ID was sent", func(h *history) { h.answer(reqDated).ID = "m" }},
	{"ordered writes keep their order", "the earlier write is nowhere", func(h *history) { h.answer(reqFollowing).After = 113 }},
	{"an ordered request commits a prefix", "a hole in one request", func(h *history) {
		h.Requests[reqOrdered].Attempts = slices.Insert(h.Requests[reqOrdered].Attempts, 0, *h.answer(reqStalled))
	}},
	{"an ordered request commits a prefix", "no sequence ever works", func(h *history) { h.answer(reqFollowing).result = h.answer(reqRefused).result }},
	{"an ordered request keeps to its epoch", "the right epoch is refused", func(h *history) { h.Requests[reqOtherEpoch].Order.Epoch = 1 }},
	{"times never go back", "readers disagree", func(h *history) { h.Reads[readLocal].Entries[0].Time++ }},
	{"times are true", "none before any fault", func(h *history) { h.Reads[readDefault].Entries[0].Time = 0 }},
	{"times are true", "before the write was sent", func(h *history) { h.Reads[readFinal].Entries[5].Time = 8000 }},
	{"filtered reads miss nothing", "an undated record is left out", func(h *history) { h.Searches[searchUndated].Entries = nil }},
	{"filtered reads miss nothing", "next is past a match", func(h *history) { h.Searches[searchRange].Filter.Until, h.Searches[searchRange].Next = 306, 4 }},
	{"filtered reads miss nothing", "an undated ID is not counted", func(h *history) {
		s := &h.Searches[searchRange]
		s.Filter.ByID, s.Entries = true, nil
	}},
	{"filtered reads miss nothing", "an undated record within the range is not counted", func(h *history) {
		s := &h.Searches[searchUndated]
		s.Kind, s.Entries, s.From, s.Filter = readPage, nil, 4, filter{Since: 1, Gateway: "light"}
	}},
	{"filtered reads add nothing", "an undated record, unasked", func(h *history) { h.Searches[searchUndated].Filter.IncludeUndated = false }},
	{"filtered reads add nothing", "the wrong time is tested", func(h *history) { h.Searches[searchRange].Filter.ByID = true }},
	{"filtered reads miss nothing", "silent about a trimmed match", func(h *history) { h.Searches[searchUndated].Filter.Since = 0 }},
	{"filtered reads add nothing", "another gateway's record", func(h *history) { h.Searches[searchRange].Filter.Gateway = "light" }},
	{"filtered reads add nothing", "a record at until", func(h *history) { h.Searches[searchRange].Filter = filter{Until: 205} }},
	{"filtered reads add nothing", "trimmed, with the range whole", func(h *history) { h.Searches[searchTrimmed].Filter.Since++ }},
	{"default reads are current", "a stale filtered page", func(h *history) { h.Searches[searchRange].Last = 2 }},
	{"answers carry their status and hint", "an ordered refusal for an ordinary write", func(h *history) { h.Requests[reqOtherEpoch].Order = nil }},
	{"times are true", "wrong clocks are believed too soon", func(h *history) {
		h.misdate()
		h.Faults[len(h.Faults)-1].span = span{ms(0), ms(70_000)}
	}},
	{"light gateways are served", "not after the faults", func(h *history) { h.starveAfterTheFaults(classLight) }},
	{"heavy gateways share the rest", "not after the faults", func(h *history) { h.starveAfterTheFaults(classHeavy) }},
	{"heavy gateways share the rest", "a flooder gets nothing", func(h *history) { h.answer(reqFlood).result = h.answer(reqRefused).result }},
	{"heavy gateways share the rest", "a flooder gets three shares", func(h *history) { h.commitMore(reqFlood, 2) }},
	{"a validator out of service says so", "it says that it is ready", func(h *history) { h.Faults[0].Out[0].HTTP = 200 }},
	{"a request for another log is refused", "it commits all the same", func(h *history) { h.alsoHolds(115) }},
	{"answers carry their status and hint", "out of order with nothing before it", func(h *history) { h.refuseAsOutOfOrder(reqRefused, 0) }},
	{"answers carry their status and hint", "an ordered refusal with no hint", func(h *history) { h.answer(reqOtherEpoch).RetryAfterMS = 0 }},
	{"a validator out of service says so", "it blames the order", func(h *history) { h.refuseAsOutOfOrder(reqOut, 1) }},
	{"a validator out of service says so", "a first attempt is left unknown", func(h *history) { h.answer(reqOut).result = h.answer(reqInDoubt).result }},
	{"a validator out of service says so", "a repeat is kept waiting", func(h *history) { h.Requests[reqInDoubt].End = ms(3900) }},
	{"a validator out of service says so", "a repeat is not told where the trouble is", func(h *history) { h.answer(reqInDoubt).Scope = "" }},
	{"a request for another log is refused", "so is one for this log", func(h *history) { h.answer(reqOut).Reason = "wrong_log" }},
	{"a command takes effect once, and in turn", "the repeat gets another answer", func(h *history) { h.Replays[0].Repeat.HTTP = 428 }},
	{"a command takes effect once, and in turn", "the held one runs", func(h *history) { h.Replays[0].Held.HTTP = 200 }},
}

func verdictsOn(h *history) []verdict {
	verdicts := make([]verdict, len(promises))
	judge(h, "test", verdicts)
	return verdicts
}

func TestSoundHistoryPasses(t *testing.T) {
	verdicts, untrimmed := verdictsOn(soundHistory()), soundHistory()
	untrimmed.retainByAge()
	untrimmed.Samples[1].Status.First = 1
	untrimmed.Reads[readFinal].Entries = slices.Insert(untrimmed.Reads[readFinal].Entries, 0, untrimmed.Lookups[0].Found)
	untrimmed.Searches = untrimmed.Searches[:searchTrimmed]
	untrimmed.Requests = slices.Delete(untrimmed.Requests, reqTooOld, reqBehind)
	judge(untrimmed, "untrimmed", verdicts)
	misdated := soundHistory()
	misdated.misdate()
	judge(misdated, "misdated", verdicts)
	if report(t.Output(), verdicts, plan{}) != 0 {
		t.Error("a sound history did not pass")
	}
}

func expectReported(t *testing.T, name string, plant func(*history)) {
	t.Helper()
	h := soundHistory()
	plant(h)
	verdicts := verdictsOn(h)
	i := slices.IndexFunc(promises, func(p promise) bool { return p.name == name })
	if verdicts[i].violations == 0 || report(io.Discard, verdicts, plan{}) != exitBroken {
		t.Error("the violation went unreported")
	}
	if fails := report(io.Discard, verdicts[i:i+1], plan{busyHost: true}) != 0; fails == slices.Contains(timed, name) {
		t.Errorf("on a busy host, whether the violation fails the run is %t", fails)
	}
}

func TestEveryPromiseReportsItsPlantedViolation(t *testing.T) {
	for _, p := range promises {
		t.Run(p.name, func(t *testing.T) {
			plant, ok := planted[p.name]
			if !ok {
				t.Fatal("no violation is planted for it")
			}
			expectReported(t, p.name, plant)
		})
	}
	for _, c := range alsoPlanted {
		t.Run(c.promise+": "+c.how, func(t *testing.T) { expectReported(t, c.promise, c.plant) })
	}
}

func TestAFlooderThatGetsAllItAsksIsNotShortOfItsShare(t *testing.T) {
	h := soundHistory()
	h.commitMore(reqHeavy, 2)
	h.Requests[reqRefused].Class = classMischief // it was the flooder's one refusal
	var v verdict
	if checkShares(newFacts(h), &v); v.violations > 0 || v.evidence == 0 {
		t.Errorf("%+v", v)
	}
}

func TestUnexercisedPromiseIsNoPass(t *testing.T) {
	h := soundHistory()
	h.Faults = nil
	if code := report(io.Discard, verdictsOn(h), plan{excused: []string{"a wrong clock deletes nothing", "filtered reads find wrongly dated records"}}); code != exitUnexercised {
		t.Errorf("exit code %d, want %d", code, exitUnexercised)
	}
}

func TestHistorySurvivesItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	out, err := createHistory(path)
	if err != nil {
		t.Fatal(err)
	}
	out.add(*soundHistory())
	if err := out.close(); err != nil {
		t.Fatal(err)
	}
	if loaded, err := loadHistory(path); err != nil || !reflect.DeepEqual(loaded, soundHistory()) {
		t.Errorf("loaded %+v, %v", loaded, err)
	}
}
