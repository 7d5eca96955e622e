package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
	"time"

	"filippo.io/age"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// Archive reads what one manifest lists. Any goroutine may use it.
type Archive struct {
	*Manifest
	// Snapshot may be of an entry before End.
	Snapshot state.Snapshot

	store
	identities []age.Identity
}

// Manifests names the newest, newest first. It misses none that has lost only one copy.
func Manifests(ctx context.Context, b bucket.Bucket, limit int) (names []string, err error) {
	for _, folder := range copiesOf(manifestsFolder) {
		copies, err := store{b}.firstManifests(ctx, folder, limit)
		if err != nil {
			return nil, err
		}
		for _, name := range copies {
			names = append(names, strings.TrimPrefix(name, SparePrefix))
		}
	}
	if len(names) == 0 {
		return nil, errors.New("there is no archive at that location, or its first upload was never finished")
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(len(names), limit)], nil
}

var manifestName = regexp.MustCompile(`^(` + SparePrefix + `)?` + manifestsFolder + `/[0-9a-f]{8}/[0-9a-f]{6}(/[0-9a-f]{3}){2}/[^/]*$`)

// firstManifests is First without the names that no uploader gives. A copy of an old manifest would otherwise pass for the newest.
func (s store) firstManifests(ctx context.Context, folder string, limit int) ([]string, error) {
	for asked := limit; ; asked *= 2 {
		names, err := s.First(ctx, folder, asked)
		more := len(names) == asked
		names = slices.DeleteFunc(names, func(name string) bool { return !manifestName.MatchString(name) || !IsObject(name) })
		if err != nil || !more || len(names) >= limit {
			return names[:min(len(names), limit)], err
		}
	}
}

// Describe reads a manifest with no key, and so cannot tell who wrote it.
func Describe(ctx context.Context, b bucket.Bucket, name string) (*Manifest, error) {
	return store{b}.getManifest(ctx, name)
}

// Open reads a manifest, or the newest if the name is empty. It never falls back to an earlier one, which would lose records.
func Open(ctx context.Context, b bucket.Bucket, identities []age.Identity, name string) (a *Archive, err error) {
	a = &Archive{store: store{b}, identities: identities}
	if name == "" {
		names, err := Manifests(ctx, b, 1)
		if err != nil {
			return nil, err
		}
		name = names[0]
	}
	if !strings.HasPrefix(name, manifestsFolder+"/") {
		return nil, fmt.Errorf("a manifest's name begins with %s/", manifestsFolder)
	}
	if a.Manifest, err = a.getManifest(ctx, name); err != nil {
		return nil, err
	}
	if !a.Restorable() {
		return nil, errMalformed(Object{Name: name})
	}
	if !a.Encrypted && len(identities) > 0 { // anyone who can write to the bucket could have made it
		return nil, problemf(api.ArchiveWrongKey, "a key was given, but the archive is not encrypted")
	}
	if err := a.loadState(ctx); err != nil {
		return a, err
	}
	if a.AsOf == nil && !a.cameFromCluster(ctx) { // release 0.5.0 dated an import as if it were current
		a.AsOf = new(time.Time)
	}
	return a, a.FindLateUploads(ctx, b)
}

// cameFromCluster reports whether the saved state is that of a log which was archived here.
func (a *Archive) cameFromCluster(ctx context.Context) bool {
	setting := a.Snapshot.Checkpoint.Cluster.Archive
	if setting.GetProgress() == nil {
		return setting != nil
	}
	_, err := a.getManifest(ctx, setting.Progress.Manifest)
	return err == nil
}

// OpenEarlier opens the last manifest of an earlier epoch.
func (a *Archive) OpenEarlier(ctx context.Context, e EarlierEpoch) (*Archive, error) {
	return Open(ctx, a.Bucket, a.identities, e.Manifest)
}

func (a *Archive) getSecret(ctx context.Context, o Object) ([]byte, error) {
	data, err := a.get(ctx, o)
	if err != nil || !a.Encrypted {
		return data, err
	}
	return decrypt(a.identities, data)
}

// Find yields, in order, the objects of entries that want accepts. It also asks want about each list of them.
func (a *Archive) Find(ctx context.Context, want func(*Ref) bool) iter.Seq2[Ref, error] {
	return a.objects(ctx, a.Records, want)
}

// Part is an object of entries, or the error that reading it or its list gave.
type Part struct {
	Ref
	Entries []*raftpb.Entry
	Err     error
	ends    []uint64
}

// Failure is Err, with the positions that it affects.
func (p Part) Failure() error { return fmt.Errorf("%s: %w", p.Positions(), p.Err) }

// Read yields the entries of what Find does. It reads a few objects ahead.
func (a *Archive) Read(ctx context.Context, want func(*Ref) bool) iter.Seq[Part] {
	return func(yield func(Part) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var ahead []chan Part
		for ref, err := range a.Find(ctx, want) {
			arrives := make(chan Part, 1)
			go func() { arrives <- a.fill(ctx, Part{Ref: ref, Err: err}) }()
			if ahead = append(ahead, arrives); len(ahead) == DefaultSizes.AtOnce {
				if !yield(<-ahead[0]) {
					return
				}
				ahead = ahead[1:]
			}
		}
		for _, arrives := range ahead {
			if !yield(<-arrives) {
				return
			}
		}
	}
}

func (a *Archive) fill(ctx context.Context, p Part) Part {
	var data []byte
	if p.Err == nil {
		data, p.Err = a.getSecret(ctx, p.Object)
	}
	var s *stretch
	if p.Err == nil {
		s, p.Err = decodeEntries(p.Ref, data)
	}
	if p.Err == nil {
		p.Entries, p.ends = s.entries, s.ends
	}
	return p
}
