package main

import (
	"io"
	"os"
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
		writer               writerFlags
		name, created        string
		asJSON, isNew, exact bool
		maySpill             bool
		job                  = bulk.Job{Format: bulk.Lines}
	)
	cmd := &cobra.Command{
		Use:   "write [TEXT]",
		Short: "Write a record, or one for each line of a file",
		Long: `Write TEXT, or each line of a file or of standard input, obeying the cluster's hints.
Lines commit in the input's order, and none commits after one that fails.

A job has a name and a time, from which its IDs follow. With the same --job and
--created, a repeat on any host writes only the lines that are missing, and stops at
a line that has changed. Another name or time is another job.

A file or a pipe is refused without them, since a repeat would write every line again.
--new-job accepts that. The command then makes a name and a time, as it does for a TEXT,
and prints them before it sends anything. A script that may run twice must give its own.

A repeat may add lines at the end. To give up a line, send --void with the ID that its error names.
If the void commits, neither that line nor any behind it will. A conflict means that it had committed.

A file is checked whole before anything is sent, and must not change meanwhile. CRLF and a
byte-order mark are accepted. A carriage return or a zero byte inside a line is an error, and so
are signs that files were joined, and a pipe whose last line has no line break.

A pipe ends in the same way when its writer dies between two lines, so exit code 0 speaks only of the
lines that came. Save an export first, or use the shell's pipefail. --format whole takes no pipe.`,
		Example: `  weir write hello
  weir write --job payroll --created 2030-01-31T18:00:00Z --file transfers.txt --key shop-17.key
  seq 1000000 | weir write --new-job
  weir write --new-job --format whole --file receipt.pdf
  echo '{"id": "019a3f5e-7c20-7000-8000-000000000001", "text": "hello"}' | weir write --format jsonl
  weir write --void --id 019a3f5e-7c20-7000-8000-000000000002`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if job.IDs, job.Room, err = writer.lineIDs(name, created); err != nil {
				return err
			} else if maySpill {
				job.Room = 0
			}
			if err := bulk.CheckSpelling(name); err != nil && !exact {
				return cli.Usage(err)
			}
			if job.Format == bulk.JSONLines && job.IDs != nil {
				return cli.Usagef("JSON lines carry their own IDs, so --job and --id do not apply")
			}
			if job.Patience < 0 {
				return cli.Usagef("--wait must not be negative")
			}
			input, inputName, err := writer.openInput(cmd, args)
			if err != nil {
				return err
			}
			defer input.Close()
			if typed := len(args) == 1 || cli.IsTerminal(input); !typed && !isNew && job.IDs == nil && job.Format != bulk.JSONLines {
				return cli.Usagef("%s needs a job, or repeating this command would write it all again. Nothing was sent.\n"+
					"Add --job NAME --created TIME, and give the same two in every repeat. If it will never be repeated, add --new-job", inputName)
			}
			if writer.void {
				job.Format = bulk.Void
			} else if len(args) == 1 && job.Format == bulk.Lines {
				job.Format = bulk.Whole
			} else if err := bulk.CheckWhole(input); err != nil && job.Format == bulk.Whole {
				return cli.Usagef("%s: %w", inputName, err)
			}
			job.Input, job.InputName, job.Remarks = input, inputName, cmd.ErrOrStderr()
			return writer.connect(cmd, &job, func() error { return job.Run(cmd.Context(), cmd.OutOrStdout(), asJSON) })
		},
	}
	flags := cmd.Flags()
	writer.declare(cmd, "`UUID` of the first write, in place of --job; later ones count up from it")
	writer.connection.GRPCFlag(flags)
	flags.StringVar(&name, "job", "", "the job's `name`")
	flags.BoolVar(&exact, "exact-name", false, "accept a name in an unusual spelling, such as a UUID in capitals, to finish a job that was begun under it")
	flags.BoolVar(&maySpill, "may-spill", false, "accept a job so large and so late that its last lines are dated in the next quarter of an hour")
	flags.BoolVar(&isNew, "new-job", false, "make a name and a time unless --job is given, so that every run writes all of its input")
	flags.StringVar(&created, "created", "", "the `time` at which the job was made, the same in every repeat; with no zone it is UTC")
	flags.Var(&job.Format, "format", "lines: a payload a line; jsonl: a line has an id, and a text or a base64 payload; whole: one payload")
	flags.DurationVar(&job.Patience, "wait", time.Minute, "give up when nothing commits for this long; 0 tries each write once")
	flags.Uint64Var(&writer.epoch, "epoch", 0, "write only in this `epoch` or a later one, as with the last that was met, which PROFILE.epoch keeps")
	flags.BoolVar(&asJSON, "json", false, "print each write's result as a line of JSON")
	flags.Bool("ordered", true, "has no effect, since lines always commit in order")
	flags.Lookup("ordered").Hidden = true
	cli.Exclusive(cmd, "job", "id")
	cli.Exclusive(cmd, "void", "format")
	return cmd
}

// lineIDs returns nil if the flags leave it to the job to make a name. The room is a bulk.Job's.
func (w *writerFlags) lineIDs(name, created string) (ids func(before uint64) api.ID, room int, err error) {
	at, err := cli.ParseCreated(created)
	switch {
	case err != nil:
		return nil, 0, err
	case name != "" && !at.Equal(at.Truncate(time.Millisecond)):
		return nil, 0, cli.Usagef("--created is finer than a millisecond, so a database that rounds it could make a repeat another job; "+
			"store and give %s, which names the same job", api.FormatTime(at.Truncate(time.Millisecond)))
	case name != "":
		named, err := bulk.NameOf(name, at)
		return named.ID, named.Room(), cli.BadFlag(err)
	case created != "":
		return nil, 0, cli.Usagef("--created goes with --job")
	case w.id != "":
		first, err := w.parseID()
		return bulk.CountFrom(first), 0, err
	}
	return nil, 0, nil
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
		job.Gateway = gateway
		known, err := w.connection.LastEpoch()
		if err != nil && w.epoch == 0 {
			return err
		}
		c.AcceptEpoch(cli.LaterEpoch(known, w.epoch))
		info, err := cli.InPresentEpoch(c, func() (api.Info, error) { return job.Identify(cmd.Context(), c) })
		if err != nil && job.MayHaveLeft() {
			return cli.InDoubt(err)
		} else if err != nil {
			return err
		}
		if err := w.connection.KeepEpoch(info); err != nil && w.epoch == 0 {
			return err
		}
		if w.id == "" && job.Format != bulk.JSONLines {
			if err := bulk.CheckOldRuns(info.LogID, key.Gateway); err != nil {
				return err
			}
		}
		return use()
	})
}

// writerFlags is what `weir write` and `weir sign` share.
type writerFlags struct {
	connection cli.Connection
	signing    cli.Signing
	file       string
	id         string
	void       bool
	epoch      uint64
}

func (w *writerFlags) declare(cmd *cobra.Command, idUsage string) {
	flags := cmd.Flags()
	w.connection.Flags(flags)
	w.signing.Flags(flags)
	flags.StringVarP(&w.file, "file", "f", "", "read this `file`; - is standard input")
	flags.StringVar(&w.id, "id", "", idUsage)
	flags.BoolVar(&w.void, "void", false, "give up the write with this --id: send a void, and whichever commits first wins")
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

func (w *writerFlags) openInput(cmd *cobra.Command, args []string) (input io.ReadCloser, name string, err error) {
	switch {
	case w.void && (w.id == "" || len(args) == 1 || w.file != ""):
		return nil, "", cli.Usagef("--void needs the --id of the write to give up, and takes no TEXT or --file")
	case w.void:
		return textInput{strings.NewReader("")}, "the void", nil
	case len(args) == 1 && w.file != "":
		return nil, "", cli.Usagef("give either TEXT or --file, not both")
	case len(args) == 1:
		return textInput{strings.NewReader(args[0])}, "the text", nil
	case w.file != "" && w.file != "-":
		input, err = os.Open(w.file)
		return input, w.file, cli.Usage(err)
	case cli.IsTerminal(os.Stdin):
		cmd.PrintErrln("reading what you type; end with Ctrl-D")
	}
	return os.Stdin, "standard input", nil
}
