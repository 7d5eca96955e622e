package bulk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// Job is one input to write.
type Job struct {
	Gateway     *client.Gateway
	GatewayName string
	Log         api.LogID

	// Input is checked whole before anything is sent, if it can seek.
	Input     io.Reader
	InputName string
	Format    Format

	// FirstID, if set, is the first write's ID, and no note is kept.
	FirstID api.ID
	// Fresh forgets an interrupted run of this input.
	Fresh    bool
	StateDir string

	// Ordered sends each write only once the one before has committed.
	Ordered bool
	// Patience is how long to go on while nothing commits. Zero means one attempt.
	Patience time.Duration

	// Notes takes progress and remarks.
	Notes io.Writer

	// report hears of each write that was tried, in the input's order.
	report func(line int, entry *client.Entry) error
	total  int    // writes in the input, if known
	digest string // of their payloads, if known
	run    *run
}

// Summary counts a job's writes.
type Summary struct {
	Committed int // including Duplicates
	// Duplicates were in the log already: from an earlier run, or an earlier attempt.
	Duplicates int
	InDoubt    int
	// First and Last are the lowest and highest positions.
	First, Last uint64
}

// execute calls conclude with the summary before it forgets a finished run, so
// that being killed before that is said is still an interruption.
func (j *Job) execute(ctx context.Context, conclude func(Summary) error) error {
	if err := j.check(ctx); err != nil {
		return err
	}
	summary, err := j.pump(ctx)
	if j.digest == "" {
		// Ctrl-C also kills what writes to a pipe, which looks like the input's end.
		err = cmp.Or(err, ctx.Err())
	}
	if err == nil || summary.Committed > 0 {
		err = cmp.Or(err, conclude(summary))
	}
	untouched := summary.Committed+summary.InDoubt == 0
	switch {
	case j.run == nil && (err == nil || untouched):
		return err
	case j.run == nil:
		return withNextStep(err, "The same IDs can safely be sent again.")
	case err == nil, untouched && !j.run.resumed:
		return errors.Join(err, j.run.forget())
	}
	step := "Run the same command on the same input to finish; nothing will be written twice."
	if conflict := (*client.WriteError)(nil); errors.As(err, &conflict) && conflict.Reason == api.Conflict {
		step = "This input differs from the interrupted run's. Give --fresh to write all of it as new."
	}
	return errors.Join(withNextStep(err, step), j.run.release())
}

func withNextStep(err error, step string) error { return fmt.Errorf("%w\n%s", err, step) }

// check reads a seekable input through, so that a bad line stops the job before
// it has written anything.
func (j *Job) check(ctx context.Context) error {
	seeker, ok := j.Input.(io.Seeker)
	if !ok || cli.IsTerminal(j.Input) {
		return nil
	}
	start, err := seeker.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil //nolint:nilerr // a pipe, which is checked as it comes
	}
	digest := sha256.New()
	var length [4]byte
	for next, err := range j.Format.items(j.Input) {
		if err != nil {
			return j.badInput(err)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		j.total++
		binary.BigEndian.PutUint32(length[:], uint32(len(next.payload)))
		digest.Write(length[:])
		digest.Write(next.payload)
	}
	j.digest = hex.EncodeToString(digest.Sum(nil))
	_, err = seeker.Seek(start, io.SeekStart)
	return err
}

func (j *Job) badInput(err error) error { return cli.Usagef("%s: %w", j.InputName, err) }

// chooseFirstID resumes the interrupted run that began with this payload, or
// starts a run.
func (j *Job) chooseFirstID(firstPayload []byte) (api.ID, error) {
	key := runKey(j.Log, j.GatewayName, firstPayload)
	interrupted, err := interruptedRuns(j.StateDir, key)
	var other *run
	for _, r := range interrupted {
		fits := r.Digest == "" || j.digest == "" || r.Digest == j.digest
		switch {
		case j.Fresh:
			err = errors.Join(err, r.forget())
		case j.run == nil && (r.First == j.FirstID || fits && j.FirstID == api.ID{}):
			j.run = r
		default:
			other, err = r, errors.Join(err, r.release())
		}
	}
	switch {
	case j.run != nil:
		fmt.Fprintf(j.Notes, "resuming the run begun at %s, which was interrupted\n", j.run.Started.Format(time.DateTime))
		return j.run.First, nil
	case j.FirstID != api.ID{}:
		return j.FirstID, nil
	case err == nil && other != nil:
		return api.ID{}, cli.Usagef("%s begins like the input of a run that was interrupted at %s, but is not the same.\n"+
			"If lines were only added at the end, continue that run with --id %s\n"+
			"To write every line as new, give --fresh",
			j.InputName, other.Started.Format(time.DateTime), other.First)
	case err == nil:
		j.run, err = startRun(j.StateDir, key, j.digest)
	}
	if err != nil {
		return api.ID{}, fmt.Errorf("cannot keep the note that makes a rerun safe: %w\n"+
			"Set $WEIR_STATE_DIR to a folder that you can write to, or choose the first ID with --id", err)
	}
	return j.run.First, nil
}
