package main

import (
	"fmt"
	"net/http"
	"slices"
)

func (r read) String() string {
	return fmt.Sprintf("%s from %d, min_position %d (%v) got %d records, next %d, last %d %+v",
		r.Kind, r.From, r.MinPosition, r.call, len(r.Entries), r.Next, r.Last, r.failure)
}

func (l lookup) String() string {
	return fmt.Sprintf("lookup of %v, min_position %d (%v) got position %d %+v", l.key, l.MinPosition, l.call, l.Found.Position, l.failure)
}

func (r read) isPage() bool { return r.Kind != readTail && r.HTTP == http.StatusOK }

func checkOneOrder(f *facts, v *verdict) {
	for s := range f.sightings() {
		if first := f.log[s.Position]; first != s {
			v.expect(first.Digest == s.Digest, func() string {
				return fmt.Sprintf("position %d differs between (%v) and (%v)", s.Position, first.by, s.by)
			})
		}
	}
}

func checkNoGaps(f *facts, v *verdict) {
	for _, r := range f.Reads {
		if r.HTTP != http.StatusOK {
			continue
		}
		next, whole := r.From, true
		for _, e := range r.Entries {
			whole = whole && e.Position > 0 && (next == 0 || e.Position == next)
			next = e.Position + 1
		}
		if r.isPage() {
			whole = whole && r.Next > 0 && (next == 0 || r.Next == next) && (len(r.Entries) > 0) == (r.Next-uint64(len(r.Entries)) <= r.Last)
		}
		v.expect(whole, r.String)
	}
}

func checkCurrentReads(f *facts, v *verdict) {
	reads := slices.Clone(f.Reads)
	for _, s := range f.Searches {
		reads = append(reads, s.read)
	}
	for _, r := range reads {
		if r.isPage() && r.MinPosition == 0 {
			floor := f.frontier.before(r.Start)
			v.expect(r.Last >= floor, func() string { return fmt.Sprintf("%v, after %d had committed", r, floor) })
		}
	}
}

func checkLookups(f *facts, v *verdict) {
	for _, l := range f.Lookups {
		if !l.Own {
			checkLookup(f, v, l)
		}
	}
}

func checkLookup(f *facts, v *verdict, l lookup) {
	s, known := f.knownBefore(l.key, l.Start)
	switch l.HTTP {
	case http.StatusOK:
		v.expect(known && l.Found.Position == s.Position && (l.Trimmed || l.Found.Digest == s.Digest), l.String)
	case http.StatusNotFound:
		v.expect(!known, l.String)
	}
}

func checkOwnLookups(f *facts, v *verdict) {
	for _, l := range f.Lookups {
		switch {
		case !l.Own:
		case l.HTTP == http.StatusUnauthorized:
			v.expect(l.Forged && l.Reason == "bad_signature", l.String)
		case l.Forged && (l.HTTP == http.StatusOK || l.HTTP == http.StatusNotFound):
			v.expect(false, func() string { return fmt.Sprintf("%v, for a forged signature", l) })
		default:
			checkLookup(f, v, l)
		}
	}
}

func checkMinPosition(f *facts, v *verdict) {
	for _, r := range f.Reads {
		if r.isPage() && r.MinPosition > 0 {
			v.expect(r.Last >= r.MinPosition, r.String)
		}
	}
}

// checkLeaderlessReads takes the reads that follow a sample in which a validator had the position, but no session.
func checkLeaderlessReads(f *facts, v *verdict) {
	samples := make([][]sample, len(f.Header.Endpoints))
	for _, s := range f.Samples {
		samples[s.Node] = append(samples[s.Node], s)
	}
	for _, r := range f.Reads {
		if r.Kind != readPage || r.MinPosition == 0 || r.HTTP == 0 || !f.prompt(r.call) {
			continue
		}
		own := samples[r.Node]
		i, _ := slices.BinarySearchFunc(own, r.Start, func(s sample, at instant) int { return int(s.End - at) })
		if i == 0 || !f.prompt(call{span: span{own[i-1].Start, r.End}, Node: r.Node}) {
			continue
		}
		if s := own[i-1].Status; !s.Ready && s.Last >= r.MinPosition {
			waits := r.Reason == "catching_up" && f.mustFirstBeCurrent(r.Node, own[:i])
			v.expect(r.HTTP == http.StatusOK || r.Reason == "trimmed" || r.Reason == "repairing" || waits, func() string {
				return fmt.Sprintf("%v, in phase %q with %d applied", r, s.Phase, s.Last)
			})
		}
	}
}

// mustFirstBeCurrent reports whether a validator was rebooted or given another disk, and none of its samples
// has since shown it ready. Until then it may be unable to prove its disk, or its list of tokens.
func (f *facts) mustFirstBeCurrent(node int, samples []sample) bool {
	return slices.ContainsFunc(f.Faults, func(harm fault) bool {
		unproves := slices.Contains([]string{"reboot", "reboot all", "wipe", "old copy in place", "old copy in an empty folder"}, harm.Name) &&
			slices.Contains(harm.Nodes, node)
		return unproves && harm.Start < samples[len(samples)-1].End &&
			!slices.ContainsFunc(samples, func(s sample) bool { return s.Start > harm.Start && s.Status.Ready })
	})
}

// checkTrims holds every sign of a trim to the retention setting.
func checkTrims(f *facts, v *verdict) {
	initial := f.Header.Initial
	retains := initial.Retention.Bytes+initial.Retention.Seconds > 0
	first := f.trimmed.before(f.at(stageDone))
	v.expect(retains || first <= max(initial.First, 1), func() string { return fmt.Sprintf("the log starts at %d, with no retention", first) })
	for _, r := range f.Reads {
		if r.Reason == "trimmed" {
			v.expect(r.From < r.First && r.First <= first, r.String)
		}
	}
	for _, l := range f.Lookups {
		if l.Trimmed {
			v.expect(l.Found.Position < first, l.String)
		}
	}
}

// checkRejoin needs the whole log from each validator at the end, and all of them voting.
func checkRejoin(f *facts, v *verdict) {
	first, last := max(f.trimmed.before(f.at(stageDone)), 1), f.frontier.before(f.at(stageAudit))
	for node := range f.Header.Endpoints {
		served := map[uint64]bool{}
		for _, r := range f.Reads {
			for _, e := range r.Entries {
				if r.Kind == readAudit && r.Node == node && first <= e.Position && e.Position <= last {
					served[e.Position] = true
				}
			}
		}
		v.expect(uint64(len(served)) == last+1-first, func() string {
			return fmt.Sprintf("endpoint %d served %d of positions %d to %d", node, len(served), first, last)
		})
	}
	voting := slices.ContainsFunc(f.Samples, func(s sample) bool {
		return s.Start > f.at(stageAudit) && s.Status.Phase == "leader" && len(s.Status.currentVoters()) == len(f.Header.Endpoints)
	})
	v.expect(voting, func() string { return "at the end no leader counted every validator as a current voter" })
}

func checkKeepAlive(f *facts, v *verdict) {
	for _, s := range f.Silences {
		if f.prompt(s.call) {
			v.expect(s.length() <= answerLimit, func() string { return fmt.Sprintf("a tail was silent: %v", s.call) })
		}
	}
}

// checkTokens allows 503, since a validator with no log cannot know the tokens.
func checkTokens(f *facts, v *verdict) {
	for _, r := range f.Reads {
		if r.Kind == readAnonymous && r.HTTP != 0 && r.HTTP != http.StatusServiceUnavailable {
			v.expect(r.HTTP == http.StatusUnauthorized, r.String)
		}
	}
}
