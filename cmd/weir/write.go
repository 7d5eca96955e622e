package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/cli/bulk"
)

func newWriteCommand() *cobra.Command {
	var (
		writer writerFlags
		asJSON bool
		forget idList
		job    = bulk.Job{Format: bulk.Lines, StateDir: bulk.StateDir(), SignalWait: 100 * time.Millisecond}
	)
	cmd := &cobra.Command{
		Use:   "write [TEXT]",
		Short: "Write a record, or one for each line of a file",
		Long: `Write TEXT, or each line of a file or of standard input, obeying the cluster's hints.

If a run is interrupted, run the same command on the same input: it takes up the
same IDs, so nothing is written twice. If that is over an hour later, or the input
is another file, or has only some lines in common with the unfinished run, the command
stops and asks for --resume or --apart-from. It also stops at a line that a run which
is still going has sent. Once a run has finished, the same input is new writes. Equal
lines are always separate writes.

Lines may commit in any order unless you give --ordered.`,
		Example: `  weir write hello
  weir write --file transfers.txt --key shop-17.key
  seq 1000000 | weir write
  weir write --format whole --file receipt.pdf
  echo '{"id": "019a3f5e-7c20-7000-8000-000000000001", "text": "hello"}' | weir write --format jsonl`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if job.FirstID, err = writer.parseID(); err != nil {
				return err
			}
			if job.OwnIDs() && len(job.Resume)+len(job.ApartFrom) > 0 {
				return cli.Usagef("with IDs of your own a rerun is always harmless, so --resume and --apart-from do not apply")
			}
			if job.Format == bulk.JSONLines && writer.id != "" {
				return cli.Usagef("JSON lines carry their own IDs, so --id does not apply")
			}
			if len(forget) > 0 && len(args) > 0 {
				return cli.Usagef("--forget writes nothing, so it takes no TEXT")
			}
			if job.Patience < 0 {
				return cli.Usagef("--wait must not be negative")
			}
			if len(forget) > 0 {
				return writer.connect(cmd, &job, func() error { return forgetRuns(cmd, &job, forget) })
			}
			input, name, err := writer.openInput(cmd, args)
			if err != nil {
				return err
			}
			defer input.Close()
			if len(args) == 1 && job.Format == bulk.Lines {
				job.Format = bulk.Whole
			}
			job.Input, job.InputName, job.Notes = input, name, cmd.ErrOrStderr()
			if writer.namesFile() {
				if job.Path, err = filepath.Abs(writer.file); err != nil {
					return err
				}
			}
			err = writer.connect(cmd, &job, func() error { return job.Run(cmd.Context(), cmd.OutOrStdout(), asJSON) })
			return errors.Join(err, job.Close())
		},
	}
	flags := cmd.Flags()
	writer.declare(cmd, "`UUID` of the first write; later ones count up from it, and repeating it is harmless")
	writer.connection.GRPCFlag(flags)
	flags.Var(&job.Format, "format", "lines: a payload a line; jsonl: a line has an id, and a text or a base64 payload; whole: one payload")
	flags.BoolVar(&job.Ordered, "ordered", false, "commit the lines in the input's order, and none after one that fails")
	flags.Var((*idList)(&job.Resume), "resume", "continue this unfinished `run`, even if the input has changed")
	flags.Var((*idList)(&job.ApartFrom), "apart-from", "this is another job than this unfinished `run`, so lines that they share are new")
	flags.Var(&forget, "forget", "give up this unfinished `run`, and write nothing")
	flags.DurationVar(&job.Patience, "wait", time.Minute, "give up when nothing commits for this long; 0 tries each write once")
	flags.BoolVar(&asJSON, "json", false, "print each write's result as a line of JSON")
	for _, other := range []string{"file", "id", "resume", "apart-from"} {
		cmd.MarkFlagsMutuallyExclusive("forget", other)
	}
	return cmd
}

// connect gives the job its gateway and its log for as long as use runs.
func (w *writerFlags) connect(cmd *cobra.Command, job *bulk.Job, use func() error) error {
	return w.connection.Use(func(c *client.Client) error {
		key, err := w.signing.Key(&w.connection)
		if err != nil {
			return err
		}
		gateway, err := c.Gateway(key)
		if err != nil {
			return err
		}
		job.Gateway, job.GatewayName = gateway, key.Gateway
		info, err := job.Identify(cmd.Context(), c)
		if err != nil && job.MayRepeat() {
			return cli.InDoubt(err)
		} else if err != nil {
			return err
		}
		if c.Relayed() { // only then, since a validator that is behind takes writes at once, and is slow to answer this
			gateway.AskBeforeSending(job.Patience > 0 && job.MayRepeat()) // a new run's IDs are not old
		}
		job.Log = info.LogID
		c.AcceptEpoch(info.Epoch) // a run keeps no positions, and its rerun sends every line again
		return use()
	})
}

func forgetRuns(cmd *cobra.Command, job *bulk.Job, runs []api.ID) error {
	for _, run := range runs {
		if err := job.Forget(cmd.Context(), run); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "forgot run %s; what it wrote stays in the log\n", run)
	}
	return nil
}

// idList is a flag that takes IDs with commas between, and may be repeated.
type idList []api.ID

func (l *idList) Set(text string) error {
	for part := range strings.SplitSeq(text, ",") {
		id, err := bulk.ParseID(part)
		if err != nil {
			return err
		}
		*l = append(*l, id)
	}
	return nil
}

func (*idList) String() string { return "" }
func (*idList) Type() string   { return "runs" }

// writerFlags is what `weir write` and `weir sign` share.
type writerFlags struct {
	connection cli.Connection
	signing    cli.Signing
	file       string
	id         string
}

func (w *writerFlags) declare(cmd *cobra.Command, idUsage string) {
	flags := cmd.Flags()
	w.connection.Flags(flags)
	w.signing.Flags(flags)
	flags.StringVarP(&w.file, "file", "f", "", "read this `file`; - is standard input")
	flags.StringVar(&w.id, "id", "", idUsage)
}

// parseID returns the zero ID if none was given.
func (w *writerFlags) parseID() (api.ID, error) {
	if w.id == "" {
		return api.ID{}, nil
	}
	id, err := bulk.ParseID(w.id)
	return id, cli.Usage(err)
}

// textInput can seek, like the file that it stands in for.
type textInput struct{ *strings.Reader }

func (textInput) Close() error { return nil }

func (w *writerFlags) namesFile() bool { return w.file != "" && w.file != "-" }

func (w *writerFlags) openInput(cmd *cobra.Command, args []string) (input io.ReadCloser, name string, err error) {
	switch {
	case len(args) == 1 && w.file != "":
		return nil, "", cli.Usagef("give either TEXT or --file, not both")
	case len(args) == 1:
		return textInput{strings.NewReader(args[0])}, "the text", nil
	case w.namesFile():
		input, err = os.Open(w.file)
		return input, w.file, cli.Usage(err)
	case cli.IsTerminal(os.Stdin):
		cmd.PrintErrln("reading what you type; end with Ctrl-D")
	}
	return os.Stdin, "standard input", nil
}
