package main

import (
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/weirlog/weir/internal/lab/report"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newBenchMergeCommand() *cobra.Command {
	var outputs benchOutputs
	cmd := &cobra.Command{
		Use:     "merge PART.json...",
		Short:   "Join the reports of a run's parts, and check that they saw the same log",
		Example: "  weir bench merge part*.json --report whole.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			parts := make([]*report.Run, len(paths))
			for i, path := range paths {
				if parts[i], err = report.ReadPart(path); err != nil {
					return cli.Usage(err)
				}
			}
			whole, err := report.Merge(parts)
			if err != nil {
				return cli.Usage(err)
			}
			return outputs.deliver(report.Build(whole), cmd.OutOrStdout())
		},
	}
	outputs.declare(cmd.Flags())
	return cmd
}

// benchOutputs is where a report goes.
type benchOutputs struct{ report, plot string }

func (o *benchOutputs) declare(flags *pflag.FlagSet) {
	flags.StringVar(&o.report, "report", "", "write the report to this JSON `file`")
	flags.StringVar(&o.plot, "plot", "", "draw the run in this SVG `file`")
}

// check fails before a long run rather than after it.
func (o *benchOutputs) check() error {
	for _, path := range []string{o.report, o.plot} {
		if path == "" {
			continue
		}
		_, missing := os.Lstat(path)
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
		if err == nil {
			err = file.Close()
		}
		if err == nil && missing != nil {
			err = os.Remove(path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (o *benchOutputs) deliver(result *report.Report, out io.Writer) error {
	err := result.Summary(out)
	if o.report != "" {
		err = errors.Join(err, result.WriteFile(o.report))
	}
	if o.plot != "" {
		err = errors.Join(err, result.WritePlot(o.plot))
	}
	if len(result.Violations) > 0 {
		err = errors.Join(err, errors.New("a promise broke; see the violations above"))
	}
	return err
}
