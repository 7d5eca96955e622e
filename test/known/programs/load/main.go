// Command load sends writes to a lab cluster over HTTP, records every answer, and checks the record against the log.
// It reads a Spec on standard input, prints "ready" as the load begins, and at the end prints a Report as JSON.
package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type Spec struct {
	Endpoints []string
	Token     string
	Groups    []*Group
	Check     bool
}

// Group is gateways that behave alike. Modes:
//
//	once     new writes arrive at Rate a second, and each gets one attempt whatever the hints say
//	obey     an endless outbox (or one fed at Rate) that keeps to retry_after_ms and pace
//	ordered  the same, as a sequence of ordered requests, Window of them at a time
type Group struct {
	Name, Mode, Payload, IDs   string
	Count, Batch, Size, Window int
	Weight, Rate, From, To     float64
	Resend                     float64 // the part of requests that repeat earlier writes
	ResendFrom                 float64
	Tick                       float64 // with once: all send together, every so many seconds
	Via                        []int
	mu                         sync.Mutex
	Seconds                    []map[string]float64
}

type write struct {
	id                 [16]byte
	number             uint64
	position           uint64
	doubt, inLog, sent bool
}

type gateway struct {
	*Group
	name   string
	index  int
	key    []byte
	lock   sync.Mutex
	writes []*write
	resume time.Time
	pace   float64
}

type result struct {
	Outcome, Reason string
	Position        uint64
	Duplicate       bool
	RetryAfter      float64 `json:"retry_after_ms"`
	Pace            float64
}

var (
	spec     Spec
	logID    []byte
	began    time.Time
	noise    = make([]byte, 32<<20)
	client   = &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}
	faultsMu sync.Mutex
	faults   = map[string]int{}
	examples = map[string]string{}
	b64      = base64.StdEncoding
	running  sync.WaitGroup
)

func fault(kind, format string, args ...any) {
	faultsMu.Lock()
	defer faultsMu.Unlock()
	if faults[kind]++; faults[kind] == 1 {
		examples[kind] = fmt.Sprintf(format, args...)
	}
}

func now() float64    { return time.Since(began).Seconds() }
func sleep(s float64) { time.Sleep(time.Duration(s * 1e9)) }

func call(node int, path string, body []byte, into any) (int, error) {
	method := "GET"
	if body != nil {
		method = "POST"
	}
	r, _ := http.NewRequest(method, spec.Endpoints[node]+path, bytes.NewReader(body))
	if !strings.HasPrefix(path, "/v1/write") {
		r.Header.Set("Authorization", "Bearer "+spec.Token)
	}
	answer, err := client.Do(r)
	if err != nil {
		return 0, err
	}
	defer answer.Body.Close()
	data, err := io.ReadAll(answer.Body)
	if err == nil {
		err = json.Unmarshal(data, into)
	}
	return answer.StatusCode, err
}

func admin(command any) {
	body, _ := json.Marshal(command)
	var answer struct{ Ticket, Message string }
	path := "/v1/admin"
	for range 50 {
		code, _ := call(0, path, body, &answer)
		if code == 200 {
			return
		}
		if code == 428 {
			path = "/v1/admin?ticket=" + answer.Ticket
		} else {
			sleep(0.2)
		}
	}
	panic(answer.Message)
}

func uuid(b [16]byte) string {
	s := hex.EncodeToString(b[:])
	return s[:8] + "-" + s[8:12] + "-" + s[12:16] + "-" + s[16:20] + "-" + s[20:]
}

func randomID() (id [16]byte) {
	binary.BigEndian.PutUint64(id[:], rand.Uint64())
	binary.BigEndian.PutUint64(id[8:], rand.Uint64())
	id[6], id[8] = id[6]&15|0x40, id[8]&63|0x80
	return id
}

func (g *gateway) fresh(count int) (made []*write) {
	g.lock.Lock()
	defer g.lock.Unlock()
	for range count {
		w := &write{id: randomID(), number: uint64(len(g.writes))}
		if g.IDs != "random" {
			binary.BigEndian.PutUint64(w.id[:], uint64(time.Now().UnixMilli())<<16|0x7000|w.number&0xfff)
		}
		g.writes, made = append(g.writes, w), append(made, w)
	}
	return made
}

func (g *gateway) payload(w *write) []byte {
	p := make([]byte, max(g.Size, 8))
	if g.Payload != "blank" {
		copy(p, noise[binary.BigEndian.Uint64(w.id[8:])%uint64(len(noise)-len(p)):])
	}
	binary.BigEndian.PutUint64(p, w.number)
	return p
}

func (g *gateway) encode(ws []*write, order string) []byte {
	body := append(make([]byte, 0, len(ws)*(g.Size*4/3+256)+200), `{`+order+`"writes":[`...)
	for i, w := range ws {
		payload, h := g.payload(w), sha256.New()
		h.Write(bytes.Join([][]byte{[]byte("weir-write-v1\x00"), logID, {byte(len(g.name))}, []byte(g.name), w.id[:]}, nil))
		h.Write(payload)
		a := sha256.Sum256(h.Sum(g.key[:32:32]))
		b := sha256.Sum256(append(g.key[:32:32], a[:]...))
		if i > 0 {
			body = append(body, ',')
		}
		body = append(body, `{"gateway":"`+g.name+`","id":"`+uuid(w.id)+`","payload":"`...)
		body = append(b64.AppendEncode(body, payload), `","signature":"`...)
		body = append(b64.AppendEncode(body, append(a[:], b[:]...)), `"}`...)
	}
	return append(body, "]}"...)
}

// send makes one attempt, and records it.
func (g *gateway) send(ws []*write, order string) []result {
	node := rand.IntN(len(spec.Endpoints))
	if len(g.Via) > 0 {
		node = g.Via[g.index%len(g.Via)]
	}
	var answer struct {
		result
		Results []result
	}
	body := g.encode(ws, order)
	start := now()
	_, err := call(node, "/v1/writes", body, &answer)
	took := now() - start
	if len(answer.Results) != len(ws) {
		if err != nil || answer.Outcome == "" {
			answer.result = result{Outcome: "unknown", Reason: "no_answer"}
			if errors.Is(err, syscall.ECONNREFUSED) {
				answer.result = result{Outcome: "refused", Reason: "unreachable", RetryAfter: 20}
			}
		}
		answer.Results = nil
		for range ws {
			answer.Results = append(answer.Results, answer.result)
		}
	}
	g.lock.Lock()
	for i, r := range answer.Results {
		w := ws[i]
		switch w.sent = true; r.Outcome {
		case "committed":
			if w.position != 0 && w.position != r.Position {
				fault("two positions", "%s %s at %d and %d", g.name, uuid(w.id), w.position, r.Position)
			}
			w.position, g.pace = r.Position, r.Pace
			if order != "" && i > 0 && answer.Results[i-1].Outcome != "committed" {
				fault("no prefix", "%s at %.1f s: %v", g.name, start, answer.Results[i-1:i+1])
			}
		case "unknown", "refused":
			if w.doubt = w.doubt || r.Outcome == "unknown"; r.Outcome == "refused" {
				if r.RetryAfter <= 0 {
					fault("no hint", "%v", r)
				}
				if r.Reason != "out_of_order" {
					g.pace = r.Pace
				}
			}
			if until := time.Now().Add(time.Duration(max(r.RetryAfter, 1) * 1e6)); until.After(g.resume) {
				g.resume = until
			}
		default:
			fault("invalid", "%v", r)
		}
	}
	g.lock.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(g.Seconds) <= int(start) {
		g.Seconds = append(g.Seconds, map[string]float64{})
	}
	s := g.Seconds[int(start)]
	s["slowest"] = max(s["slowest"], took)
	for _, r := range answer.Results {
		s["sent"]++
		switch s["hint"] = max(s["hint"], r.RetryAfter); {
		case r.Duplicate:
			s["duplicate"]++
		case r.Outcome == "committed":
			s["committed"]++
			s["pace"] = r.Pace
		default:
			s[r.Reason]++
		}
	}
	return answer.Results
}

func (g *gateway) some() []*write {
	g.lock.Lock()
	if n := len(g.writes); n > g.Batch && now() >= g.ResendFrom && rand.Float64() < g.Resend {
		defer g.lock.Unlock()
		at := rand.IntN(n - g.Batch)
		if rand.IntN(2) == 0 {
			at = n - g.Batch - rand.IntN(min(n-g.Batch, 4*g.Batch))
		}
		return g.writes[at : at+g.Batch]
	}
	g.lock.Unlock()
	return g.fresh(g.Batch)
}

func (g *gateway) once() {
	var open atomic.Int64
	for at := g.From; ; {
		if g.Tick == 0 {
			at += rand.ExpFloat64() * float64(g.Batch) / g.Rate
		}
		if at >= g.To {
			return
		}
		sleep(at - now())
		if at += g.Tick; open.Load() < int64(g.Window) {
			open.Add(1)
			running.Add(1)
			go func() { defer running.Done(); g.send(g.some(), ""); open.Add(-1) }()
		}
	}
}

// turn waits for the pause and the pace.
func (g *gateway) turn(next *float64, count int) bool {
	for now() < g.To {
		g.lock.Lock()
		wait, pace := max(time.Until(g.resume).Seconds(), *next-now()), g.pace
		g.lock.Unlock()
		if wait <= 0 {
			if g.Rate > 0 && (pace == 0 || g.Rate < pace) {
				pace = g.Rate
			}
			if pace > 0 {
				*next = max(*next, now()-0.01) + float64(count)/pace*(0.5+rand.Float64())
			}
			return true
		}
		sleep(min(wait, 0.25))
	}
	return false
}

func (g *gateway) obey() {
	sleep(g.From + rand.Float64()*0.5 - now())
	slots, again, next := make(chan struct{}, g.Window), make(chan *write, g.Window*g.Batch+g.Batch), 0.0
	for {
		slots <- struct{}{}
		count := g.Batch
		if len(again) > 0 {
			count = min(count, len(again))
		}
		if !g.turn(&next, count) {
			return
		}
		var ws []*write
		for len(again) > 0 && len(ws) < g.Batch {
			ws = append(ws, <-again)
		}
		if len(ws) == 0 {
			ws = g.some()
		}
		running.Add(1)
		go func() {
			defer running.Done()
			for i, r := range g.send(ws, "") {
				if r.Outcome != "committed" {
					again <- ws[i]
				}
			}
			<-slots
		}()
	}
}

func (g *gateway) ordered() {
	sleep(g.From - now())
	done, next := 0, 0.0
	for now() < g.To {
		name, first, at := uuid(randomID()), done, done
		var waiting []chan []result
		for failed := false; !failed && (at == first || len(waiting) > 0); {
			for len(waiting) < g.Window && g.turn(&next, g.Batch) {
				count := 1 + rand.IntN(2*g.Batch-1)
				g.fresh(max(at+count-len(g.writes), 0))
				ws, order, answer := g.writes[at:at+count], fmt.Sprintf(`"order":{"sequence":"%s","offset":%d},`, name, at-first), make(chan []result, 1)
				at, waiting = at+count, append(waiting, answer)
				running.Add(1)
				go func() { defer running.Done(); answer <- g.send(ws, order) }()
				if len(waiting[0]) > 0 {
					break
				}
			}
			if len(waiting) == 0 {
				return
			}
			for _, r := range <-waiting[0] {
				if failed = failed || r.Outcome != "committed"; !failed {
					done++
				}
			}
			waiting = waiting[1:]
		}
	}
}

func check(all map[string]*gateway) (records uint64) {
	passed := map[string]uint64{}
	var last uint64 = 1
	for tries := 0; records < last; {
		var page struct {
			Records []struct {
				Position             uint64
				Gateway, ID, Payload string
			}
			Last uint64
		}
		if code, err := call(tries%len(spec.Endpoints), fmt.Sprint("/v1/records?limit=10000&from=", records+1), nil, &page); code != 200 || err != nil {
			if tries++; tries > 100 {
				fault("no reads", "%d %v", code, err)
				return
			}
			sleep(0.2)
			continue
		}
		last = page.Last
		for _, r := range page.Records {
			if records++; r.Position != records {
				fault("gap", "at %d", records)
			}
			g := all[r.Gateway]
			if g == nil {
				continue
			}
			head, _ := b64.DecodeString(r.Payload[:12])
			w := g.writes[binary.BigEndian.Uint64(head)]
			switch {
			case uuid(w.id) != r.ID || b64.EncodeToString(g.payload(w)) != r.Payload:
				fault("wrong bytes", "at %d", records)
			case w.inLog:
				fault("twice", "%s %s at %d", g.name, r.ID, records)
			case w.position == 0 && !w.doubt:
				fault("refused but committed", "%s %s at %d", g.name, r.ID, records)
			case w.position != 0 && w.position != records:
				fault("wrong position", "%s %s at %d, not %d", g.name, r.ID, records, w.position)
			case g.Mode == "ordered" && w.number != passed[g.name]:
				fault("out of order", "%s: write %d at %d, where %d was due", g.name, w.number, records, passed[g.name])
			}
			w.inLog, passed[g.name] = true, w.number+1
		}
	}
	for _, g := range all {
		for _, w := range g.writes {
			if w.position != 0 && !w.inLog {
				fault("lost", "%s %s at %d", g.name, uuid(w.id), w.position)
			}
		}
	}
	return records
}

func main() {
	if err := json.NewDecoder(os.Stdin).Decode(&spec); err != nil {
		panic(err)
	}
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // it cannot fail
	var info struct {
		LogID string `json:"log_id"`
	}
	if _, err := call(0, "/v1/info", nil, &info); err != nil {
		panic(err)
	}
	logID, _ = hex.DecodeString(strings.ReplaceAll(info.LogID, "-", ""))
	all := map[string]*gateway{}
	var added []map[string]any
	for _, group := range spec.Groups {
		group.Batch, group.Window = max(group.Batch, 1), max(group.Window, 1)
		for i := range group.Count {
			g := &gateway{Group: group, name: fmt.Sprint(group.Name, "-", i), index: i}
			seed := sha256.Sum256([]byte(g.name))
			g.key = ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey)
			all[g.name], added = g, append(added, map[string]any{"name": g.name, "public_key": g.key, "weight": group.Weight})
		}
	}
	for ; len(added) > 0; added = added[min(len(added), 2000):] {
		admin(map[string]any{"add_gateways": added[:min(len(added), 2000)]})
	}
	sleep(1.5)
	began = time.Now()
	fmt.Println("ready")
	for _, g := range all {
		running.Add(1)
		go func() {
			defer running.Done()
			map[string]func(){"once": g.once, "obey": g.obey, "ordered": g.ordered}[g.Mode]()
		}()
	}
	running.Wait()
	fmt.Println("sent")
	var records uint64
	if spec.Check {
		sleep(2)
		records = check(all)
	}
	groups, commits := map[string]any{}, map[string][]int{}
	for _, group := range spec.Groups {
		groups[group.Name] = group.Seconds
	}
	for _, g := range all {
		count := 0
		for _, w := range g.writes {
			if w.position != 0 {
				count++
			}
		}
		commits[g.Name] = append(commits[g.Name], count)
	}
	report := map[string]any{"groups": groups, "commits": commits, "faults": faults, "examples": examples, "records": records}
	if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
		panic(err)
	}
}
