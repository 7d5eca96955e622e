package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"filippo.io/age"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// archiveInFolder is the location that stands for a folder of the run's own.
const archiveInFolder = "folder"

// newArchive makes a key, and a fresh place at the scenario's location. It returns nil if that has none.
func (r *run) newArchive() (set *api.SetArchive, identity string, err error) {
	location := r.scenario.Cluster.Archive
	switch location {
	case "":
		return nil, "", nil
	case archiveInFolder:
		location = (&url.URL{Scheme: "file", Path: r.site.dir}).String()
	}
	if _, err := bucket.Parse(location); err != nil {
		return nil, "", fmt.Errorf("the archive must be %q or a location: %w", archiveInFolder, err)
	}
	place, err := url.Parse(location)
	if err != nil {
		return nil, "", err
	}
	if place = place.JoinPath("archive-" + rand.Text()); place.Scheme == "file" {
		if err := os.Mkdir(place.Path, 0o700); err != nil {
			return nil, "", err
		}
	}
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, "", err
	}
	identity = filepath.Join(r.site.dir, "archive.key")
	return &api.SetArchive{Location: place.String(), Recipients: []string{key.Recipient().String()}}, identity, os.WriteFile(identity, []byte(key.String()), 0o600)
}

// beginArchive returns once a majority of the validators have found the first upload.
func (r *run) beginArchive(ctx context.Context, set *api.SetArchive) error {
	if set == nil {
		return nil
	}
	_, err := r.site.local.Admin(ctx, api.Command{SetArchive: set})
	var seen api.ArchiveStatus
	if err == nil && !await(ctx, patience, func() bool {
		if status, _ := r.site.local.Status(ctx, 0); status.Archive != nil {
			seen = *status.Archive
		}
		return seen.Manifest != ""
	}) {
		err = fmt.Errorf("the archive has not begun: %s", seen.Message)
	}
	return err
}
