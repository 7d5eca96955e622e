package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// rerunWindow is how long after a run has stopped the same input is taken for its
// rerun. After that it may as well be a new job with the same text.
const rerunWindow = time.Hour

// run gives IDs to the lines of an input that names none. It keeps one rule: a
// line that an unfinished run may have sent gets that run's ID if this is its
// rerun, and a new ID only if the user has said that it is not. Otherwise the
// job stops and asks.
type run struct {
	job *Job
	// resumed is the unfinished runs that this one continues.
	resumed []*pool
	// others is the runs that nobody has ruled out.
	others []*other
	// own lists the lines that get new IDs. It is the first resumed note, or nil
	// until there is a line.
	own *note
	// known names the runs that it has met, or been told to leave alone.
	known map[string]bool
	// read follows the lines that have been given IDs.
	read *comparison
	// begun is whether any line has been given its ID.
	begun bool
}

// unfinishedError stops a job that cannot tell whether it repeats another.
type unfinishedError struct {
	where string
	other *note
	own   api.ID // this job's run, if that must be resumed as well
}

func (e *unfinishedError) Error() string {
	if e.other.going {
		return fmt.Sprintf("%s may have been written by a run that began at %s and is still going.\n"+
			"If this is the same job, let that run finish it, or stop that run and then repeat this command.\n"+
			"If it is another job, whose lines are all new, add: --apart-from %s",
			e.where, e.other.Started.Local().Format(time.DateTime), e.other.First)
	}
	resume := "--resume " + e.other.First.String()
	if e.own != (api.ID{}) {
		resume += "," + e.own.String()
	}
	return fmt.Sprintf("%s may have been written by a run that began at %s and did not finish.\n"+
		"If this is the same job, even with changed input, add to the command: %s\n"+
		"If it is another job, whose lines are all new, add: --apart-from %s",
		e.where, e.other.Started.Local().Format(time.DateTime), resume, e.other.First)
}

// beginRun works out which unfinished runs the job continues. The caller ends
// the run even if there is an error.
func (j *Job) beginRun(ctx context.Context) (*run, error) {
	r, dir := &run{job: j, known: map[string]bool{}, read: newComparison(nil)}, j.folder()
	if err := dir.create(); err != nil {
		return r, cannotKeepNotes(err)
	}
	for _, name := range j.Resume {
		if err := r.resume(ctx, name); err != nil {
			return r, err
		}
	}
	for _, name := range slices.Concat(j.Resume, j.ApartFrom) {
		r.known[name.String()] = true
	}
	if err := dir.alone(ctx, j.Patience, r.meetOthers); err != nil {
		return r, cannotKeepNotes(err)
	}
	var candidates []*note
	for _, p := range r.others {
		if len(j.Resume) == 0 && !p.going {
			candidates = append(candidates, p.note)
		}
	}
	match, err := j.recognize(ctx, candidates)
	if err != nil {
		return r, err
	}
	if match != nil && time.Since(match.active).Abs() < rerunWindow && !j.readsAnotherFile(match) {
		if err := r.resume(ctx, match.First); err != nil {
			return r, err
		}
		if r.own.next != match.next {
			return r, fmt.Errorf("another command has just worked on run %s; run this one again", match.First)
		}
		r.others = slices.DeleteFunc(r.others, func(o *other) bool { return o.note == match })
	}
	if err := r.checkUnlisted(ctx); err != nil {
		return r, err
	}
	if j.file != nil && len(r.others) > 0 { // a file gets its question before anything is sent
		err = j.scanFile(ctx, func(next item) error { return r.checkOthers(next, hashOf(next.payload)) })
	}
	if err == nil {
		for _, p := range r.resumed {
			fmt.Fprintf(j.Notes, "resuming run %s, which began at %s\n", p.First, p.Started.Local().Format(time.DateTime))
		}
	}
	return r, err
}

// source stands for the path of the job's file, or is empty if it has none.
func (j *Job) source() string {
	if j.file == nil || j.Path == "" {
		return ""
	}
	return fmt.Sprintf("%016x", uint64(hashOf([]byte(j.Path))))
}

// readsAnotherFile reports whether the job and a run have two files, which may well be two jobs.
func (j *Job) readsAnotherFile(n *note) bool {
	return n.Source != "" && j.source() != "" && n.Source != j.source()
}

func (r *run) resume(ctx context.Context, name api.ID) error {
	if slices.ContainsFunc(r.resumed, func(p *pool) bool { return p.First == name }) {
		return nil
	}
	n, err := r.job.folder().claim(ctx, r.job.Patience, name)
	if err != nil {
		return cannotKeepNotes(err)
	}
	if r.resumed = append(r.resumed, newPool(n)); r.own == nil {
		r.own = n
	}
	return cannotKeepNotes(n.rewrite())
}

// checkUnlisted stops a job that would give other IDs to the lines that a full note knows
// only by their number.
func (r *run) checkUnlisted(ctx context.Context) error {
	for _, p := range r.resumed {
		same, err := r.job.beginsWith(ctx, p.reach)
		if err != nil {
			return err
		}
		if p.full() && (!same || p.note != r.own) {
			return cli.Usagef("run %s sent more than the %s lines that its note lists, so only its own input can finish it.\n"+
				"Run that input again unchanged, and name this run first in --resume", p.First, cli.Number(maxNoted))
		}
	}
	return nil
}

// checkOthers stops at a line that some run which nobody has ruled out may have
// sent. A resumed run that has the line too is no help: it may be another job's.
func (r *run) checkOthers(next item, h lineHash) error {
	for _, p := range r.others {
		if p.has(h) {
			question := &unfinishedError{where: fmt.Sprintf("%s: line %d", r.job.InputName, next.line), other: p.note}
			if r.begun && len(r.job.Resume) == 0 {
				question.own = r.own.First
			}
			return cli.Usage(question)
		}
	}
	return nil
}

// knownID returns the ID that a resumed run gave to a line, or zero if it is new.
func (r *run) knownID(h lineHash) api.ID {
	for _, p := range r.resumed {
		if id, ok := p.take(h); ok {
			return id
		}
	}
	return api.ID{}
}

// entries gives IDs to the input's next lines. They may be sent after a sync.
func (r *run) entries(ctx context.Context, items []item) (entries []*client.Entry, err error) {
	// Of two runs with the same line, the second must see that the first has it.
	noting := r.job.folder().alone(ctx, r.job.Patience, func() error {
		if err := r.meetOthers(); err != nil {
			return err
		}
		entries, err = r.giveIDs(items)
		return nil
	})
	return entries, cmp.Or(cannotKeepNotes(noting), err)
}

func (r *run) giveIDs(items []item) ([]*client.Entry, error) {
	var (
		entries, added []*client.Entry
		hashes         []lineHash
	)
	for _, next := range items {
		h := hashOf(next.payload)
		r.read.add(h)
		if err := r.checkOthers(next, h); err != nil {
			return nil, err
		}
		entry := &client.Entry{ID: r.knownID(h), Payload: next.payload}
		if entries = append(entries, entry); entry.ID == (api.ID{}) {
			added, hashes = append(added, entry), append(hashes, h)
		}
	}
	if j := r.job; r.own == nil {
		err := j.checkOldNotes(items[0].payload)
		if err != nil {
			return nil, err
		}
		if r.own, err = createNote(string(j.folder()), heading{Source: j.source(), ApartFrom: j.ApartFrom, fingerprint: j.fingerprint}); err != nil {
			return nil, cannotKeepNotes(err)
		}
		r.known[r.own.First.String()] = true
	}
	first, err := r.own.add(hashes, cmp.Or(r.job.fingerprint, r.read.sum()))
	if err != nil {
		return nil, cannotKeepNotes(err)
	}
	for i, entry := range added {
		number := first + uint64(i)
		entry.ID, entry.NeverSent = nthID(r.own.First, number), !r.own.full() && number >= r.own.unsure
	}
	r.begun = true
	return entries, nil
}

func (r *run) sync() error { return cannotKeepNotes(r.own.sync()) }

var errLinesMissing = errors.New("lines are missing")

// checkWhole fails if the input has ended without some lines that a resumed run
// may have written. To forget that run would let the right input double them.
func (r *run) checkWhole() error {
	for _, p := range r.resumed {
		if p.left > 0 {
			return cli.Usagef("%w: every line of %s is written, but run %s may have written %s more.\n"+
				"Resume that run with its whole input, or give it up with: weir write --forget %[3]s",
				errLinesMissing, r.job.InputName, p.First, cli.Number(p.left))
		}
	}
	return nil
}

// notes returns those that the run holds.
func (r *run) notes() (notes []*note) {
	if len(r.resumed) == 0 && r.own != nil {
		return []*note{r.own}
	}
	for _, p := range r.resumed {
		notes = append(notes, p.note)
	}
	return notes
}

// end lets go of the run's notes, or if it is over, leaves them for Job.Close to remove.
func (r *run) end(over bool) (err error) {
	end := (*note).release
	if over {
		end = (*note).expire
	}
	for _, n := range r.notes() {
		err = errors.Join(err, end(n))
	}
	if over && err == nil { // a command that fails will be repeated
		r.job.expired = r.notes()
	}
	return err
}
