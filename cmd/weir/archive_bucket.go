package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
)

// The commands in this file work on a bucket, and need no cluster.

func newArchiveKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keygen FILE",
		Short: "Make a secret key for an archive, and print its recipient",
		Long: `Write a new secret key of age to a file, and print its public key for --recipient. Keep the
file away from the validators, in two places at least. Nothing can be restored without it.`,
		Example: `  weir archive keygen archive.key`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := age.GenerateHybridIdentity()
			if err != nil {
				return err
			}
			file, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return cli.Usage(err)
			}
			_, err = fmt.Fprintf(file, "# public key: %s\n%s\n", key.Recipient(), key)
			if err = cmp.Or(err, file.Sync(), file.Close()); err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), key.Recipient())
			}
			return err
		},
	}
}

func newArchiveImportCommand() *cobra.Command {
	var target archiveTarget
	cmd := &cobra.Command{
		Use:   "import BACKUP LOCATION",
		Short: "Put a backup's whole history into an archive",
		Long: `Upload all that a backup's folder holds, and leave the folder as it is. Import backups oldest
first, and then give the same location and keys to "weir archive set".
A backup that does not join the one before needs its own location. If you then stop taking
backups, run "weir retention --only-backed-up=false".`,
		Example: `  weir archive import /mnt/backup/weir s3://vault/weir --recipient age1...`,
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := target.check(args[1]); err != nil {
				return err
			}
			dir, err := cli.ReadFolder(args[0])
			if err != nil {
				return err
			}
			defer dir.Close()
			b, err := bucket.Open(target.Location)
			if err != nil {
				return cli.Usage(err)
			}
			m, err := cli.WithProgress(cmd.ErrOrStderr(), func(progress *folder.Progress) (*archive.Manifest, error) {
				return backup.FolderAt(dir, args[0]).Import(cmd.Context(), b, target.Recipients, progress)
			})
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "the archive holds positions %d to %d\n", m.Start.Position+1, m.End.Position)
			}
			return err
		},
	}
	target.flags(cmd)
	return cmd
}

func newArchiveListCommand() *cobra.Command {
	var limit int
	cmd := &cobra.Command{
		Use:     "list LOCATION",
		Short:   "List an archive's newest manifests, and what each restore undid",
		Example: `  weir archive list s3://vault/weir`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if limit < 1 {
				return cli.Usagef("--limit must be 1 or more")
			}
			b, err := bucket.Open(args[0])
			if err != nil {
				return cli.Usage(err)
			}
			names, err := archive.Manifests(cmd.Context(), b, limit)
			if err != nil {
				return err
			}
			table := cli.NewTable(cmd.OutOrStdout())
			fmt.Fprintln(table, "UPLOADED\tEPOCH\tFIRST\tLAST\tMANIFEST")
			var newest *archive.Manifest
			for _, name := range names {
				m, failure := archive.Describe(cmd.Context(), b, name)
				if err = cmp.Or(err, failure); failure == nil {
					newest = cmp.Or(newest, m)
					fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\n", m.Time.Format(time.RFC3339), m.Epoch, m.Start.Position+1, m.End.Position, cli.Printable(name))
				}
			}
			if newest != nil && len(newest.Earlier) > 0 {
				err = cmp.Or(err, newest.FindLateUploads(cmd.Context(), b))
				fmt.Fprintln(table, "\nEARLIER EPOCH\tKEPT THROUGH\tUNDONE\tMANIFEST")
				for _, e := range newest.Earlier {
					fmt.Fprintf(table, "%d\t%d\t%s\t%s\n", e.Epoch, e.KeptThrough, cli.Count(e.Last-e.KeptThrough, "record"), cli.Printable(e.Manifest))
				}
			}
			return cmp.Or(table.Flush(), err)
		},
	}
	cmd.Flags().IntVar(&limit, "limit", 10, "how many manifests to list")
	return cmd
}

// archiveSource is the flags of a command that reads an archive.
type archiveSource struct{ identity, manifest string }

func (s *archiveSource) flags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.identity, "identity", "", "the `file` with an archive's secret key (default $WEIR_ARCHIVE_IDENTITY)")
	cmd.Flags().StringVar(&s.manifest, "manifest", "", "use the archive as of this manifest's `name` (default the newest)")
}

// names tells an archive's location from a folder's path.
func (s *archiveSource) names(argument string) (bool, error) {
	if !bucket.IsLocation(argument) && *s != (archiveSource{}) {
		return false, cli.Usagef("--identity and --manifest go with an archive, which is named s3://... or file://...")
	}
	return bucket.IsLocation(argument), nil
}

func (s *archiveSource) identities() ([]age.Identity, error) {
	identities, err := archive.ReadIdentities(cmp.Or(s.identity, os.Getenv("WEIR_ARCHIVE_IDENTITY")))
	if err != nil {
		return nil, cli.Usagef("--identity %v", err)
	}
	return identities, nil
}

func (s *archiveSource) open(ctx context.Context, location string) (*archive.Archive, error) {
	identities, err := s.identities()
	if err != nil {
		return nil, err
	}
	b, err := bucket.Open(location)
	if err != nil {
		return nil, cli.Usage(err)
	}
	return archive.Open(ctx, b, identities, s.manifest)
}

func (s *archiveSource) restorer(ctx context.Context, location string) (restorer, error) {
	advise := func(err error, salvage string) error {
		if archive.ReasonOf(err) == api.ArchiveDamaged {
			return fmt.Errorf("%w; put it back, %sor give --manifest with an earlier one from `weir archive list` that does not need it, which loses what came after", err, salvage)
		}
		return err
	}
	a, err := s.open(ctx, location)
	if err == nil && s.manifest == "" {
		if e, hides := a.Hides(ctx); hides {
			return nil, fmt.Errorf("the archive's newest epoch, %d, has no record of its own, and undid records through position %d, so it may be a restore that was given up. "+
				"Give --manifest %s to keep those records, or --manifest %s to do without them", a.Epoch, e.Last, e.Manifest, a.Name)
		}
	}
	return func(ctx context.Context, dir disk.FS, o folder.RestoreOptions, progress *folder.Progress) (*folder.Recovery, error) {
		o.Location = location
		recovery, err := folder.RestoreArchive(ctx, a, dir, o, progress)
		return recovery, advise(err, "give --salvage to restore all that is intact, ")
	}, advise(err, "") // a salvage needs the state too
}
