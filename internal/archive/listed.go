package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"

	"github.com/weirlog/weir/internal/storage/bucket"
)

// HashedFolders hold the objects that are named by their content.
var HashedFolders = []string{manifestsFolder, draftsFolder, listsFolder, stateFolder, recordsFolder, idsFolder}

var hashedName = regexp.MustCompile(`/[0-9a-f]{4}-[0-9a-f]{8}-[0-9a-f]{64}$`)

// IsObject tells the name of such an object from that of a stranger's file.
func IsObject(name string) bool { return hashedName.MatchString(name) }

// isIntact reports whether an object is what its name says.
func isIntact(name string, data []byte) bool {
	return strings.HasSuffix(name, fmt.Sprintf("%x", sha256.Sum256(data)))
}

// IsUsed reports whether any log has begun an archive in a bucket.
func IsUsed(ctx context.Context, b bucket.Bucket) (bool, error) {
	ownerFiles, err := b.First(ctx, ownersFolder, 1)
	return len(ownerFiles) > 0, err
}

// Listed returns the size of each object that a manifest needs, by its name.
func Listed(ctx context.Context, b bucket.Bucket, m *Manifest) (map[string]int, error) {
	s, listed := store{b}, map[string]int{m.Name: 0}
	add := func(objects ...*Object) {
		for _, o := range objects {
			listed[o.Name] = o.Bytes
		}
	}
	for _, err := range s.objects(ctx, m.Records, func(ref *Ref) bool { add(&ref.Object); return true }) {
		if err != nil {
			return nil, err
		}
	}
	if m.State != nil {
		add(m.State.objects()...)
	}
	for _, saved := range []*SavedIDs{m.FirstIDs, m.IDs} {
		objects, err := s.objectsOfIDs(ctx, saved)
		if err != nil {
			return nil, err
		} else if saved != nil {
			add(append(objects, &saved.List)...)
		}
	}
	return listed, nil
}
