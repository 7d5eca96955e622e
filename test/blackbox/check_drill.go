package main

import (
	"fmt"
	"net/http"
	"strings"
	"time"
)

const (
	exitEpochChanged = 8       // of weir read
	latePrefix       = "late-" // of the gateways that write only to an epoch that has ended
)

// drill is what merchants, readers and the operator saw in a drill.
type drill struct {
	Ledgers []ledger      `json:"ledgers"`
	Backups []backupRun   `json:"backups"`
	Archive []held        `json:"archive"` // all that the last backup held
	Epochs  []epochChange `json:"epochs"`
	Resends []resend      `json:"resends"`
	Late    []lateWrite   `json:"late"`
	Removed []call        `json:"removed"` // what a removed validator answered
	// Log is the whole log at the end. The part below First comes from the backup.
	Log   []held `json:"log"`
	First uint64 `json:"first"`
}

type held struct {
	entry
	Gateway   string `json:"gateway"`
	Reference string `json:"reference"`
}

type ledger struct {
	Gateway   string     `json:"gateway"`
	Ordered   bool       `json:"ordered"`
	Transfers []transfer `json:"transfers"`
}

// transfer has the statuses that a PUT, and perhaps a DELETE, were answered with.
type transfer struct {
	Reference string       `json:"reference"`
	Created   time.Time    `json:"created"`
	ID        string       `json:"id"`
	Put       int          `json:"put"`
	Cancel    int          `json:"cancel,omitempty"`
	Final     outboxAnswer `json:"final"`
}

func (t transfer) cancelled() bool {
	return t.Cancel == http.StatusOK || t.Cancel == http.StatusAccepted && t.Final.State == "cancelled"
}

// voidOf stands for the reference of a void, which has only an ID.
func voidOf(id string) string { return "the void of " + id }

type backupRun struct {
	Committed uint64 `json:"committed"` // before it began
	End       uint64 `json:"end"`
	First     uint64 `json:"first"` // the log's first position, before the next run began
}

// recovery is the API's.
type recovery struct {
	Epoch int64  `json:"epoch"`
	From  int64  `json:"from_epoch"`
	Kept  uint64 `json:"kept_through"`
}

type epochChange struct {
	How               string   `json:"how"`
	From              int64    `json:"from"`
	Owed              uint64   `json:"owed"` // what the backup or the survivor is known to have held
	Before            []held   `json:"before"`
	RanBesideMajority bool     `json:"ran_beside_majority"`
	Told              recovery `json:"told"`
	ReaderExit        int      `json:"reader_exit"` // of a reader that resumes after Before
}

type resend struct {
	Position uint64 `json:"position"`
	Answer   result `json:"answer"`
}

// lateWrite meant an epoch that had ended. It was tried again for as long as it was put off, within outageLimit.
type lateWrite struct {
	Node int `json:"node"`
	// Header and Query are the epoch, if they named it.
	Header string    `json:"header,omitempty"`
	Query  string    `json:"query,omitempty"`
	Tries  []lateTry `json:"tries"`
}

// lateTry has what the validator's status showed just before and after the attempt.
type lateTry struct {
	Answer        result `json:"answer"`
	OutOfService  bool   `json:"out_of_service,omitempty"`
	LackedGateway bool   `json:"lacked_gateway,omitempty"`
}

// putsOff reports a refusal that the status showed to be true. An epoch that is named is judged with no leader and no gateway.
func (l lateWrite) putsOff(try lateTry) bool {
	unnamed := l.Header == "" && l.Query == ""
	switch try.Answer.Reason {
	case "catching_up":
		return try.Answer.Outcome == refused && (try.OutOfService || unnamed && try.LackedGateway)
	case "no_leader":
		return try.Answer.Outcome == refused && unnamed && try.OutOfService
	}
	return false
}

// drillPromises are spelled out, with their sources, in README.md.
var drillPromises = []struct {
	name  string
	check func(*drill, *verdict)
}{
	{"an outbox gets each transfer in once", checkTransfers},
	{"an ordered outbox keeps its order", checkTransferOrder},
	{"a cancelled transfer stays out", checkCancelled},
	{"a backup holds all that came before it", checkBackups},
	{"retention waits for the backup", checkRetentionWaits},
	{"no epoch begins beside a majority", checkNoSecondCluster},
	{"a new epoch keeps what it says", checkKept},
	{"a reader is told of a new epoch", checkReaderStops},
	{"IDs outlive a restore", checkRestoredIDs},
	{"a write for an earlier epoch is refused", checkLate},
	{"a removed validator serves nothing", checkRemoved},
}

func judgeDrill(d *drill, source string, verdicts []verdict) {
	for i, p := range drillPromises {
		verdicts[i].name, verdicts[i].source = p.name, source
		p.check(d, &verdicts[i])
	}
}

func (d *drill) positions(l ledger) map[string][]uint64 {
	positions := map[string][]uint64{}
	for _, h := range d.Log {
		if h.Gateway == l.Gateway {
			positions[h.Reference] = append(positions[h.Reference], h.Position)
		}
	}
	return positions
}

func (d *drill) holds(h held) bool {
	return h.Position >= 1 && h.Position <= uint64(len(d.Log)) && d.Log[h.Position-1] == h
}

func checkTransfers(d *drill, v *verdict) {
	for _, l := range d.Ledgers {
		positions := d.positions(l)
		for _, t := range l.Transfers {
			at := positions[t.Reference]
			delete(positions, t.Reference)
			if t.cancelled() {
				delete(positions, voidOf(t.ID))
			} else {
				accepted := t.Put == http.StatusOK || t.Put == http.StatusAccepted
				v.expect(accepted && len(at) == 1 && t.Final == outboxAnswer{"committed", at[0]}, func() string {
					return fmt.Sprintf("%s: %+v is at %v", l.Gateway, t, at)
				})
			}
		}
		for reference, at := range positions {
			v.expect(false, func() string { return fmt.Sprintf("%s: nobody put %q, which is at %v", l.Gateway, reference, at) })
		}
	}
}

func checkTransferOrder(d *drill, v *verdict) {
	for _, l := range d.Ledgers {
		positions, previous := d.positions(l), uint64(0)
		for _, t := range l.Transfers {
			if at := positions[t.Reference]; l.Ordered && len(at) > 0 {
				v.expect(at[0] > previous, func() string { return fmt.Sprintf("%+v is at %v, and the one before at %d", t, at, previous) })
				previous = at[0]
			}
		}
	}
}

func checkCancelled(d *drill, v *verdict) {
	for _, l := range d.Ledgers {
		positions := d.positions(l)
		for _, t := range l.Transfers {
			if at := positions[t.Reference]; t.cancelled() {
				void := positions[voidOf(t.ID)]
				v.expect(len(at) == 0 && len(void) == 1 && t.Final == outboxAnswer{"cancelled", void[0]}, func() string {
					return fmt.Sprintf("%s: %+v is at %v, and its void at %v", l.Gateway, t, at, void)
				})
			}
		}
	}
}

func checkBackups(d *drill, v *verdict) {
	for _, run := range d.Backups {
		v.expect(run.Committed <= run.End && run.End <= uint64(len(d.Archive)), func() string { return fmt.Sprintf("%+v, of %d in the end", run, len(d.Archive)) })
	}
	for i, h := range d.Archive {
		if h.Position != uint64(i+1) || !d.holds(h) {
			v.expect(false, func() string { return fmt.Sprintf("the backup's record %d is %+v", i+1, h) })
		}
	}
}

// checkRetentionWaits counts only the runs after which something had been trimmed.
func checkRetentionWaits(d *drill, v *verdict) {
	for _, run := range append([]backupRun{{End: uint64(len(d.Archive)), First: d.First}}, d.Backups...) {
		if run.First > 1 {
			v.expect(run.First <= run.End+1, func() string { return fmt.Sprintf("%+v", run) })
		}
	}
}

func checkNoSecondCluster(d *drill, v *verdict) {
	for _, e := range d.Epochs {
		v.expect(!e.RanBesideMajority, func() string { return "weir " + e.How + " ran" })
	}
}

func checkKept(d *drill, v *verdict) {
	for _, e := range d.Epochs {
		v.measure(e.Told.Epoch != 0 && e.Told.Epoch != e.From && e.Told.Kept >= e.Owed, 1, "%s kept %d of %d, and had to keep %d", e.How, e.Told.Kept, e.Before[len(e.Before)-1].Position, e.Owed)
		for _, h := range e.Before {
			if h.Position <= e.Told.Kept {
				v.expect(d.holds(h), func() string { return fmt.Sprintf("%+v is gone after weir %s", h, e.How) })
			}
		}
	}
}

func checkReaderStops(d *drill, v *verdict) {
	for _, e := range d.Epochs {
		if e.Before[len(e.Before)-1].Position > e.Told.Kept {
			v.expect(e.ReaderExit == exitEpochChanged, func() string { return fmt.Sprintf("after weir %s it exited with %d", e.How, e.ReaderExit) })
		}
	}
}

func checkRestoredIDs(d *drill, v *verdict) {
	trimmed, forgotten := 0, 0
	for _, r := range d.Resends {
		switch a := r.Answer; {
		case a.Reason == tooOld:
			forgotten++
			v.expect(r.Position <= a.Position && a.Position < d.First, func() string { return fmt.Sprintf("%+v", r) })
		case a.final():
			v.expect(a.Outcome == committed && a.Duplicate && a.Position == r.Position, func() string { return fmt.Sprintf("%+v", r) })
			if r.Position < d.First {
				trimmed++
			}
		}
	}
	v.figures = append(v.figures, fmt.Sprintf("%d were of trimmed records, and %d more were too old", trimmed, forgotten))
}

func checkLate(d *drill, v *verdict) {
	putOff := 0
	for _, late := range d.Late {
		last := late.Tries[len(late.Tries)-1]
		putOff += len(late.Tries) - 1
		v.expect(last.Answer.Outcome == refused && last.Answer.Reason == "wrong_epoch", func() string {
			return fmt.Sprintf("%s, with the epoch %q in the header and %q in the query, at try %d: %+v", name(late.Node), late.Header, late.Query, len(late.Tries), last)
		})
	}
	v.figures = append(v.figures, fmt.Sprintf("%d earlier tries were put off", putOff))
	for _, h := range d.Log {
		if strings.HasPrefix(h.Gateway, latePrefix) {
			v.expect(false, func() string { return fmt.Sprintf("the log holds %+v", h) })
		}
	}
}

func checkRemoved(d *drill, v *verdict) {
	for _, c := range d.Removed {
		v.expect(c.HTTP == http.StatusServiceUnavailable, c.String)
	}
}
