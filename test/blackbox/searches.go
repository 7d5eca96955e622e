package main

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

const pagesInSearch = 5 // at most

// startSearches reads by time and by gateway.
func (r *recorder) startSearches(c *crew) {
	began := now() - steadyTime
	for range 3 { // so that one held up by a paused validator does not stop the rest
		c.repeat(500*time.Millisecond, func() {
			// Half the ranges are recent, and so lie in and around the present fault.
			age := now() - began
			if rand.IntN(2) == 0 {
				age = min(age, 4*time.Second)
			}
			r.searchPages(r.anyFilter(now()-rand.N(age), rand.N(300*time.Millisecond)))
		})
	}
	// These look back into a fault that has just ended.
	c.repeat(300*time.Millisecond, func() { r.searchPages(r.anyFilter(now()-rand.N(steadyTime), rand.N(300*time.Millisecond))) })
	c.start(func(ctx context.Context) {
		for sleep(ctx, 300*time.Millisecond) {
			f := r.anyFilter(now()-rand.N(time.Second), time.Second)
			r.searchTail(ctx, f, max(r.highest.Load(), 2000)-1999)
		}
	})
}

// anyFilter has the range, one end of it or neither, and perhaps a gateway. It is never empty.
func (r *recorder) anyFilter(start instant, length time.Duration) filter {
	f := filter{Since: unixMS(start.Milliseconds()), Until: unixMS((start + length).Milliseconds() + 1)}
	if w, ok := r.anyKept(); ok && rand.IntN(3) > 0 {
		f.Gateway = w.Gateway
		switch rand.IntN(6) {
		case 0:
			f.Since = 0
		case 1:
			f.Until = 0
		case 2:
			f.Since, f.Until = 0, 0
		}
	}
	if f.Since != 0 || f.Until != 0 {
		f.ByID, f.IncludeUndated = rand.IntN(2) == 0, rand.IntN(8) == 0
	}
	return f
}

func (f filter) query(from uint64) string {
	query := url.Values{"from": {strconv.FormatUint(from, 10)}}
	if f.IncludeUndated {
		query.Set("undated", "include")
	}
	for name, t := range map[string]unixMS{"since": f.Since, "until": f.Until} {
		if f.ByID {
			name = "created_" + name
		}
		if t != 0 {
			query.Set(name, time.UnixMilli(int64(t)).UTC().Format(time.RFC3339Nano))
		}
	}
	if f.Gateway != "" {
		query.Set("gateway", f.Gateway)
	}
	return query.Encode()
}

// progress is how far a filtered page or tail has looked.
type progress struct {
	Next, Last uint64
	Undated    uint64
}

// searchPages asks any validator for each page, and accepts what a trim has left.
func (r *recorder) searchPages(f filter) {
	var from uint64
	for range pagesInSearch {
		var reply struct {
			failure
			progress
			Records []logRecord
		}
		exchange, _ := r.api.naming(r.log).do(r.anyNode(), "/v1/records?limit=100&"+f.query(from), nil, &reply) // a failure shows as HTTP 0
		page := read{call: exchange, failure: reply.failure, Kind: readPage, From: from, Next: reply.Next, Last: reply.Last}
		for _, rec := range reply.Records {
			page.Entries = append(page.Entries, r.note(rec))
		}
		r.out.add(history{Searches: []search{{page, f, reply.Undated}}})
		if reply.Next > reply.Last {
			return
		}
		from = max(from, reply.Next, reply.First)
	}
}

// searchTail follows a filter for a few seconds.
func (r *recorder) searchTail(ctx context.Context, f filter, from uint64) {
	ctx, cancel := context.WithTimeout(ctx, faultTime)
	defer cancel()
	s := search{read: read{Kind: readTail, From: from, Next: from}, Filter: f}
	// However the tail ends, what it sent until then is judged.
	s.call, _ = r.api.naming(r.log).open(ctx, r.anyNode(), "/v1/tail?"+f.query(from), nil, func(exchange call, body io.Reader) error {
		lines := json.NewDecoder(body)
		if exchange.HTTP != http.StatusOK {
			return lines.Decode(&s.failure)
		}
		for {
			var line struct {
				logRecord
				progress
				Error *failure
			}
			switch err := lines.Decode(&line); {
			case err != nil:
				return err
			case line.Error != nil:
				s.failure = *line.Error
			case line.Next > 0:
				s.Next, s.Last, s.Undated = line.Next, line.Last, s.Undated+line.Undated
			default:
				s.Entries, s.Next = append(s.Entries, r.note(line.logRecord)), line.Position+1
			}
		}
	})
	r.out.add(history{Searches: []search{s}})
}
