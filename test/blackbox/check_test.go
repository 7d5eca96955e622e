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
)

const (
	readDefault = iota
	readLocal
	readNoToken
	readFinal
	readWhileFull
)

func ms(n int) instant { return time.Duration(n) * time.Millisecond }

func answered(start, end, status int) call {
	return call{span: span{ms(start), ms(end)}, HTTP: status, Epoch: "1", RetryAfter: "1"}
}

func sent(c call, cl class, id string, d digest, r result) request {
	return request{call: c, Class: cl, Attempts: []attempt{{key: key{string(cl), id}, Digest: d, result: r}}}
}

// soundHistory is of one endpoint. It exercises every promise, and breaks none.
func soundHistory() *history {
	initial := status{Epoch: 1, Phase: "leader", Ready: true, First: 1, Validators: []peer{{"v1", true, true}}}
	initial.Bound.Writes, initial.Bound.Bytes, initial.Retention.Bytes = 1, 1000, 1000
	stalled, end := initial, initial
	stalled.Ready, stalled.Last, stalled.Ingress.Writes = false, 3, 1
	end.First, end.Last = 2, 5
	log := []entry{{1, 101}, {2, 102}, {3, 103}, {4, 106}, {5, 109}}
	stored := []byte("the signature of g")

	h := &history{
		Header: &header{historyVersion, []string{"http://v1"}, initial},
		Marks:  []mark{{stageSteady, ms(1)}, {stageFaults, ms(1000)}, {stageCalm, ms(9000)}, {stageAudit, ms(9500)}, {stageDone, ms(99_000)}},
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
		},
		Reads: []read{
			readDefault:   {call: answered(600, 610, 200), Kind: readPage, From: 1, Entries: slices.Clone(log[:3]), Next: 4, Last: 3},
			readLocal:     {call: answered(2600, 2610, 200), Kind: readPage, From: 3, MinPosition: 3, Entries: slices.Clone(log[2:3]), Next: 4, Last: 3},
			readNoToken:   {call: answered(700, 701, 401), Kind: readAnonymous},
			readFinal:     {call: answered(9700, 9710, 200), Kind: readAudit, Entries: slices.Clone(log[1:]), Next: 6, Last: 5},
			readWhileFull: {call: answered(8800, 8810, 200), Kind: readPage, From: 5, Entries: slices.Clone(log[4:]), Next: 6, Last: 5},
		},
		Lookups:  []lookup{{call: answered(800, 810, 200), key: key{"light", "a"}, Found: log[0]}},
		Silences: []silence{{answered(10_000, 14_000, 200)}},
		Samples:  []sample{{answered(2500, 2501, 200), stalled}, {answered(9600, 9601, 200), end}},
		Faults: []fault{
			{span: span{ms(1900), ms(4000)}, Name: "majority", Blocked: []int{0}, Floor: stallTime},
			{span: span{ms(1900), ms(7500)}, Name: "minority", Tolerable: true},
			{span: span{ms(7550), ms(8900)}, Name: "full", Nodes: []int{0}, Full: &fullDisks{[][]byte{stored}, []call{answered(8900, 8910, 200)}}},
			{span: span{ms(7650), ms(8900)}, Name: "no room", Nodes: []int{0}, Full: &fullDisks{Gained: [][]byte{nil}}},
		},
		Processes: []process{{span: span{0, ms(99_000)}, LogBytes: 500}},
	}
	h.answer(reqReserved).Trace = stored[:traceBytes]
	h.Requests[reqForged].Attempts[0].Flaw = "bad_signature"
	return h
}

func (h *history) answer(req int) *attempt { return &h.Requests[req].Attempts[0] }

var planted = map[string]func(*history){
	"acknowledged writes survive":                  func(h *history) { h.Reads[readFinal].Entries = h.Reads[readFinal].Entries[:2] },
	"no acknowledgement without a majority":        func(h *history) { h.answer(reqStalled).result = result{Outcome: committed, Position: 4} },
	"commits go on without a minority":             func(h *history) { h.Faults[1].End = ms(6000) },
	"a majority with no room acknowledges nothing": func(h *history) { h.Faults[3].Start = ms(7550) },
	"full disks acknowledge only what they store":  func(h *history) { h.Faults[2].Full.Gained[0] = nil },
	"a full majority refuses with no_space":        func(h *history) { h.answer(reqNoSpace).result = h.answer(reqStalled).result },
	"reads, commands and trims work on full disks": func(h *history) { h.Faults[2].Full.Commands[0].HTTP = 504 },
	"one order":                               func(h *history) { h.Reads[readLocal].Entries[0].Digest = 102 },
	"no gaps":                                 func(h *history) { h.Reads[readDefault].Entries = []entry{{1, 101}, {3, 103}} },
	"later writes come later":                 func(h *history) { h.Requests[reqFirst].span = span{ms(250), ms(260)} },
	"default reads are current":               func(h *history) { h.Reads[readDefault].Last = 2 },
	"lookups find acknowledged writes":        func(h *history) { h.Lookups[0].HTTP = 404 },
	"min_position is honoured":                func(h *history) { h.Reads[readLocal].Last = 2 },
	"min_position needs no leader":            func(h *history) { h.Reads[readLocal].HTTP = 503 },
	"never twice":                             func(h *history) { h.Reads[readFinal].Entries = append(h.Reads[readFinal].Entries, entry{6, 106}) },
	"a resend gets its first position":        func(h *history) { h.answer(reqResent).Duplicate = false },
	"a reused ID is a conflict":               func(h *history) { h.answer(reqConflict).result = h.answer(reqResent).result },
	"IDs outlive a trim":                      func(h *history) { h.answer(reqResent).result = result{Outcome: committed, Position: 6} },
	"only retention trims":                    func(h *history) { h.Header.Initial.Retention.Bytes = 0 },
	"the log holds only what was sent":        func(h *history) { h.Reads[readFinal].Entries = append(h.Reads[readFinal].Entries, entry{6, 105}) },
	"a refused attempt never commits":         func(h *history) { h.Reads[readFinal].Entries = append(h.Reads[readFinal].Entries, entry{6, 104}) },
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
}

func verdictsOn(h *history) []verdict {
	verdicts := make([]verdict, len(promises))
	judge(h, "test", verdicts)
	return verdicts
}

func TestSoundHistoryPasses(t *testing.T) {
	if report(t.Output(), verdictsOn(soundHistory())) != 0 {
		t.Error("a sound history did not pass")
	}
}

func TestEveryPromiseReportsItsPlantedViolation(t *testing.T) {
	for i, p := range promises {
		t.Run(p.name, func(t *testing.T) {
			plant, ok := planted[p.name]
			if !ok {
				t.Fatal("no violation is planted for it")
			}
			h := soundHistory()
			plant(h)
			verdicts := verdictsOn(h)
			if verdicts[i].violations == 0 || report(io.Discard, verdicts) != exitBroken {
				t.Error("the violation went unreported")
			}
		})
	}
}

func TestUnexercisedPromiseIsNoPass(t *testing.T) {
	h := soundHistory()
	h.Faults = nil
	if code := report(io.Discard, verdictsOn(h)); code != exitUnexercised {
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
