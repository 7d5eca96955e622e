package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/cli/crosscheck"
	"github.com/weirlog/weir/internal/operator/folder"
)

func newVerifyCommand() *cobra.Command {
	var (
		a             admin
		cluster       bool
		from, through uint64
		source        archiveSource
	)
	cmd := a.with(&cobra.Command{
		Use:   "verify {DIR | ARCHIVE | --cluster}",
		Short: "Check a backup, an archive or a data folder, or compare the validators",
		Long: `Check a backup, an archive, or a stopped validator's data folder: every checksum, position
and signature, and the saved IDs. With --cluster, read the records of every validator in the
profile and compare them. Nothing is changed. The exit code is 1 if there is a problem.

A damaged validator repairs itself once it is started. If one differs from the others or has a bad
signature, keep its folder as evidence, and start it with an empty one.`,
		Example: `  weir verify /mnt/backup/weir
  weir verify s3://vault/weir --identity archive.key
  weir verify --cluster --from 1000000`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case cluster == (len(args) == 1):
				return cli.Usagef("give either a folder, an archive or --cluster")
			case through != 0 && through < from:
				return cli.Usagef("--through is before --from")
			case cluster:
				return verifyCluster(cmd, &a, from, through)
			case from != 0 || through != 0:
				return cli.Usagef("--from and --through go with --cluster; a folder is checked whole")
			}
			return verifyStored(cmd, &a, &source, args[0])
		},
	})
	source.flags(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&cluster, "cluster", false, "compare the validators of a running cluster")
	flags.Uint64Var(&from, "from", 0, "the first `position` to compare (default the oldest)")
	flags.Uint64Var(&through, "through", 0, "the last `position` to compare (default the newest)")
	return cmd
}

func verifyStored(cmd *cobra.Command, a *admin, source *archiveSource, path string) error {
	isArchive, err := source.names(path)
	if err != nil {
		return err
	}
	verdict, err := cli.WithProgress(cmd.ErrOrStderr(), func(progress *folder.Progress) (verdict folder.Verdict, err error) {
		if isArchive {
			opened, err := source.open(cmd.Context(), path)
			if err != nil {
				return verdict, err
			}
			return folder.VerifyArchive(cmd.Context(), opened, progress)
		}
		dir, err := cli.ReadFolder(path)
		if err != nil {
			return verdict, err
		}
		defer dir.Close()
		if verdict, err = backup.FolderAt(dir, path).Verify(cmd.Context(), progress); err != nil {
			err = fmt.Errorf("%s: %w", path, err)
		}
		return verdict, err
	})
	if err != nil {
		return err
	}
	if !a.json {
		if err := verdict.Print(cmd.OutOrStdout()); err != nil {
			return err
		}
	}
	checked := fmt.Sprintf("checked %s, and looked up %s", cli.Count(verdict.Signatures, "signature"), cli.Count(verdict.Lookups, "ID"))
	return conclude(cmd, a, verdict, checked, verdict.Problems, verdict.ProblemCount)
}

func verifyCluster(cmd *cobra.Command, a *admin, from, through uint64) error {
	cfg, err := a.connection.Config()
	if err != nil {
		return err
	}
	verdict, err := cli.WithProgress(cmd.ErrOrStderr(), func(progress *folder.Progress) (crosscheck.Verdict, error) {
		return crosscheck.Run(cmd.Context(), cfg, from, through, progress)
	})
	if err != nil {
		return err
	}
	checked := fmt.Sprintf("compared %s through position %d on %s",
		cli.Count(verdict.Compared, "record"), verdict.Last, strings.Join(verdict.Validators, ", "))
	return conclude(cmd, a, verdict, checked, verdict.Problems, len(verdict.Problems))
}

// conclude prints a verdict, and fails if it has problems.
func conclude(cmd *cobra.Command, a *admin, verdict any, checked string, listed []string, problems int) error {
	if problems == 0 {
		return a.print(cmd, verdict, checked+": all is in order")
	}
	if err := a.print(cmd, verdict, checked); err != nil {
		return err
	}
	if !a.json {
		for _, problem := range listed {
			fmt.Fprintln(cmd.OutOrStdout(), "problem:", cli.Printable(problem))
		}
	}
	return fmt.Errorf("found %s", cli.Count(problems, "problem"))
}
