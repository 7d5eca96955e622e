package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
)

// A log takes a bucket by storing an owner file, whose name gives its ID and its keys. It lists the owner files
// again before it relies on any manifest, so of two logs that race, at least one sees the other.
// The name ends at random, so that no later owner file can hide that the bucket was emptied.

// maxOwnerFiles is far more than one for each validator.
const maxOwnerFiles = 1000

// backupKeys stands for the keys in a backup's owner file.
const backupKeys = "backup"

func (m *Manifest) hasKeys(keys string) bool { return strings.Contains(m.OwnerFile, "_"+keys+"_") }
func (m *Manifest) isBackup() bool           { return m.hasKeys(backupKeys) }

var errEmptied = problemf(api.ArchiveEmptied, "the location no longer holds the archive; put its objects back, or set another location")

func (r *round) ownerFilePrefix() (ofLog, ofKeys string) {
	ofLog = fmt.Sprintf("%s/%s_", ownersFolder, api.LogID(r.cluster.LogId))
	if r.isBackup { // which would delete a cluster's uploads
		return ofLog, ofLog + backupKeys + "_"
	}
	return ofLog, ofLog + fingerprint(r.setting.Recipients) + "_"
}

// listOwnerFiles fails if there is any other.
func (r *round) listOwnerFiles(ctx context.Context) ([]string, error) {
	ownerFiles, err := r.First(ctx, ownersFolder, maxOwnerFiles)
	if err != nil {
		return nil, fmt.Errorf("listing the archive: %w", err)
	}
	ofLog, ofKeys := r.ownerFilePrefix()
	for _, ownerFile := range ownerFiles {
		if !strings.HasPrefix(ownerFile, ofLog) {
			return nil, problemf(api.ArchiveOtherLog, "another log has taken the location, with %s; set another location", ownerFile)
		}
		if !strings.HasPrefix(ownerFile, ofKeys) {
			return nil, problemf(api.ArchiveWrongKey, "the archive was begun with other recipients, or is a backup; give those, or set another location")
		}
	}
	return ownerFiles, nil
}

func (r *round) takeBucket(ctx context.Context, held []string) (string, error) {
	if len(held) > 0 {
		return held[0], nil
	}
	_, name := r.ownerFilePrefix()
	name += rand.Text()
	return name, r.Put(ctx, name, []byte("This folder is an archive of a Weir log. Do not change or delete anything in it.\n"))
}

// confirm checks that a restore would now find the manifest, or a later one, and all that it builds on.
func (r *round) confirm(ctx context.Context) error {
	m := r.manifest
	if m.Restorable() {
		switch names, err := r.firstManifests(ctx, manifestsFolder, 1); {
		case err != nil:
			return fmt.Errorf("listing the archive: %w", err)
		case len(names) == 0 || names[0] > m.Name:
			return errors.New("the bucket does not list the newest manifest first")
		case !strings.HasPrefix(names[0], m.folder()):
			return fmt.Errorf("the bucket lists %s before this epoch's manifests", names[0])
		}
	}
	ownerFiles, err := r.listOwnerFiles(ctx)
	if err == nil && !slices.Contains(ownerFiles, m.OwnerFile) && !r.isBackup {
		return errEmptied
	}
	return err
}
