package main

import (
	"cmp"
	"iter"
	"net/http"
	"slices"
	"sort"
	"time"
)

// promptProbe is the longest that /healthz may take for a validator to count as running and reachable.
const promptProbe = 250 * time.Millisecond

// try is one attempt, with the request that carried it.
type try struct {
	*attempt
	req *request
}

// live reports whether the attempt could have put its write in the log.
func (t try) live() bool {
	return t.Outcome == committed || t.Outcome == unknown || t.Outcome == unanswered
}

// sighting is word from the cluster, in an acknowledgement or a read, that a position holds a write.
type sighting struct {
	entry
	by *call
}

// facts is a history with the indexes that the checks share.
type facts struct {
	*history
	tries    []try // by start
	byKey    map[key][]try
	byDigest map[digest][]try
	log      map[uint64]sighting // each position's earliest sighting
	placed   map[key]sighting    // each key's earliest sighting
	times    map[uint64]sighting // for each position, the first read of it; acknowledgements carry no time
	frontier highWater           // the highest position known to be committed
	trimmed  highWater           // the highest first position in any status
	stalls   [][]span            // for each node, when it was not prompt
}

func newFacts(h *history) *facts {
	f := &facts{history: h, byKey: map[key][]try{}, byDigest: map[digest][]try{}, log: map[uint64]sighting{}, placed: map[key]sighting{}}
	slices.SortStableFunc(h.Requests, func(a, b request) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(h.Samples, func(a, b sample) int { return cmp.Compare(a.End, b.End) })
	for i := range h.Requests {
		req := &h.Requests[i]
		for j := range req.Attempts {
			t := try{&req.Attempts[j], req}
			f.tries = append(f.tries, t)
			f.byKey[t.key] = append(f.byKey[t.key], t)
			f.byDigest[t.Digest] = append(f.byDigest[t.Digest], t)
		}
	}
	for s := range f.sightings() {
		if old, ok := f.log[s.Position]; !ok || s.by.End < old.by.End {
			f.log[s.Position] = s
		}
		if k, ok := f.keyOf(s.Digest); ok {
			if old, ok := f.placed[k]; !ok || s.by.End < old.by.End {
				f.placed[k] = s
			}
		}
	}
	f.times = map[uint64]sighting{}
	for s := range f.readings() {
		if _, ok := f.times[s.Position]; !ok {
			f.times[s.Position] = s
		}
	}
	for position, s := range f.log {
		f.frontier = append(f.frontier, level{s.by.End, position})
	}
	for _, r := range h.Reads {
		f.frontier = append(f.frontier, level{r.End, r.Last})
	}
	for _, s := range h.Samples {
		f.trimmed = append(f.trimmed, level{s.End, s.Status.First})
	}
	f.frontier.settle()
	f.trimmed.settle()
	f.findStalls()
	return f
}

func (f *facts) keyOf(d digest) (key, bool) {
	if tries := f.byDigest[d]; len(tries) > 0 {
		return tries[0].key, true
	}
	return key{}, false
}

func (f *facts) sightings() iter.Seq[sighting] {
	return func(yield func(sighting) bool) {
		for _, t := range f.tries {
			if t.Outcome == committed && !yield(sighting{entry{Position: t.Position, Digest: t.Digest}, &t.req.call}) {
				return
			}
		}
		f.readings()(yield)
	}
}

// readings are the sightings that show the whole record.
func (f *facts) readings() iter.Seq[sighting] {
	return func(yield func(sighting) bool) {
		for i, s := range f.Searches {
			for _, e := range s.Entries {
				if !yield(sighting{e, &f.Searches[i].call}) {
					return
				}
			}
		}
		for i, r := range f.Reads {
			for _, e := range r.Entries {
				if !yield(sighting{e, &f.Reads[i].call}) {
					return
				}
			}
		}
		for i, l := range f.Lookups {
			if l.HTTP == http.StatusOK && !l.Trimmed && !yield(sighting{l.Found, &f.Lookups[i].call}) {
				return
			}
		}
	}
}

// knownBefore returns where k was, if the cluster had said so to anyone before the instant.
func (f *facts) knownBefore(k key, at instant) (sighting, bool) {
	s, ok := f.placed[k]
	return s, ok && s.by.End < at
}

// firstSent is when the attempt's ID was first sent.
func (f *facts) firstSent(t try) instant { return f.byKey[t.key][0].req.Start }

// findStalls notes each probe that failed or was slow, and each gap in which the recorder itself stood still.
func (f *facts) findStalls() {
	f.stalls = make([][]span, len(f.Header.Endpoints))
	previous := make([]instant, len(f.stalls))
	for _, p := range f.Probes {
		if last := previous[p.Node]; p.HTTP != http.StatusOK || p.length() > promptProbe || last > 0 && p.Start-last > 2*promptProbe {
			f.stalls[p.Node] = append(f.stalls[p.Node], span{cmp.Or(last, p.Start), p.End})
		}
		previous[p.Node] = p.End
	}
}

func (f *facts) proxied(c call) bool { return c.Node >= len(f.Header.Endpoints) }

// prompt reports whether the call's validator answered its probes throughout. Only such calls are timed.
func (f *facts) prompt(c call) bool {
	if f.proxied(c) {
		return false
	}
	stalls := f.stalls[c.Node]
	i := sort.Search(len(stalls), func(i int) bool { return stalls[i].End >= c.Start })
	return i == len(stalls) || stalls[i].Start > c.End
}

type level struct {
	at    instant
	value uint64
}

// highWater answers, once settled, what the highest value was before any instant.
type highWater []level

func (w highWater) settle() {
	slices.SortFunc(w, func(a, b level) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(w); i++ {
		w[i].value = max(w[i].value, w[i-1].value)
	}
}

func (w highWater) before(at instant) uint64 {
	if i := sort.Search(len(w), func(i int) bool { return w[i].at >= at }); i > 0 {
		return w[i-1].value
	}
	return 0
}
