package main

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

const examplesKept = 5

type promise struct {
	name  string
	check func(*facts, *verdict)
}

// promises are spelled out, with their sources and limits, in README.md.
var promises = []promise{
	{"acknowledged writes survive", checkDurable},
	{"no acknowledgement without a majority", checkMajority},
	{"commits go on without a minority", checkAvailable},
	{"a majority with no room acknowledges nothing", checkNoRoom},
	{"full disks acknowledge only what they store", checkStored},
	{"a full majority refuses with no_space", checkNoSpace},
	{"reads, commands and trims work on full disks", checkWhileFull},
	{"one order", checkOneOrder},
	{"no gaps", checkNoGaps},
	{"later writes come later", checkRealTime},
	{"default reads are current", checkCurrentReads},
	{"lookups find acknowledged writes", checkLookups},
	{"min_position is honoured", checkMinPosition},
	{"min_position needs no leader", checkLeaderlessReads},
	{"a gateway's key finds its own writes", checkOwnLookups},
	{"ordered writes keep their order", checkOrder},
	{"an ordered request commits a prefix", checkPrefixes},
	{"an ordered request keeps to its epoch", checkOrderEpoch},
	{"times never go back", checkTimesRise},
	{"times are true", checkTimesTrue},
	{"a wrong clock deletes nothing", checkAge},
	{"filtered reads miss nothing", checkSearchesWhole},
	{"filtered reads find wrongly dated records", checkMisdatedFound},
	{"filtered reads add nothing", checkSearchesExact},
	{"never twice", checkOnce},
	{"a resend gets its first position", checkResends},
	{"a reused ID is a conflict", checkConflicts},
	{"IDs outlive a trim", checkTrimmedIDs},
	{"too_old is true and final", checkTooOld},
	{"no ID is forgotten early", checkRemembered},
	{"no ID commits again behind the horizon", checkBehindHorizon},
	{"only retention trims", checkTrims},
	{"the log holds only what was sent", checkProvenance},
	{"a refused attempt never commits", checkRefusals},
	{"bad writes are rejected, and only those", checkValidity},
	{"answers carry their status and hint", checkAnswers},
	{"refusals come at once", checkRefusalTime},
	{"every write is answered in 5 s", checkAnswerTime},
	{"light gateways are served", checkLight},
	{"heavy gateways share the rest", checkShares},
	{"the bound holds, as validators count", checkBound},
	{"the bound holds, as gateways count", checkHeld},
	{"the backlog drains in 60 s", checkDrain},
	{"every validator comes back whole", checkRejoin},
	{"tails are kept alive", checkKeepAlive},
	{"reads need a token", checkTokens},
	{"a validator out of service says so", checkOut},
	{"a request for another log is refused", checkStrays},
	{"a command takes effect once, and in turn", checkReplays},
	{"proxies route around faults", checkProxies},
	{"outboxes get each transfer in once, and in order", checkOutboxes},
	{"the epoch stays", checkEpoch},
	{"no crash, and no flood of output", checkProcesses},
}

// verdict gathers the evidence on one promise, over any number of histories.
type verdict struct {
	name       string
	source     string
	evidence   int
	violations int
	examples   []string
	figures    []string
}

// expect counts one piece of evidence. The description is only worked out for a violation.
func (v *verdict) expect(held bool, describe func() string) {
	v.evidence++
	if held {
		return
	}
	if v.violations++; len(v.examples) < examplesKept {
		v.examples = append(v.examples, v.source+": "+describe())
	}
}

// measure is expect for a figure that is worth printing even when it is within its limit.
func (v *verdict) measure(held bool, samples int, format string, args ...any) {
	figure := fmt.Sprintf(format, args...)
	v.figures = append(v.figures, figure)
	v.expect(held, func() string { return figure })
	v.evidence += samples - 1
}

func judge(h *history, source string, verdicts []verdict) {
	f := newFacts(h)
	for i, p := range promises {
		verdicts[i].name, verdicts[i].source = p.name, source
		p.check(f, &verdicts[i])
	}
}

// report prints the verdicts, and returns the exit code.
func report(w io.Writer, verdicts []verdict, p plan) int {
	code := 0
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE\tEVIDENCE\tRESULT")
	for _, v := range verdicts {
		result, binding := "held", !p.busyHost || !slices.Contains(timed, v.name)
		if v.violations > 0 && !binding {
			result = fmt.Sprintf("missed %d times, on a busy host", v.violations)
		} else if v.violations > 0 {
			result, code = fmt.Sprintf("BROKEN %d times", v.violations), exitBroken
		} else if v.evidence == 0 {
			result = "NOT EXERCISED"
			if code == 0 && binding && !slices.Contains(p.excused, v.name) {
				code = exitUnexercised
			}
		}
		fmt.Fprintf(table, "%s\t%d\t%s\n", v.name, v.evidence, result)
	}
	table.Flush()
	fmt.Fprintln(w)
	for _, v := range verdicts {
		for _, figure := range v.figures {
			fmt.Fprintf(w, "%s: %s\n", v.name, figure)
		}
	}
	for _, v := range verdicts {
		for _, example := range v.examples {
			fmt.Fprintf(w, "BROKEN: %s: %s\n", v.name, example)
		}
	}
	return code
}
