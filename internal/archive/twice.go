package archive

// A vital object is stored twice, so that no one fault makes other objects useless. Release 0.5.0 did so only in backups.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// SparePrefix begins the name of a second copy.
const SparePrefix = "spare/"

// IsVital reports whether an object is one of the small ones without which others cannot be found or restored.
func IsVital(name string) bool {
	folder, _, _ := strings.Cut(name, "/")
	return folder == manifestsFolder || folder == draftsFolder || folder == listsFolder || folder == stateFolder
}

// copiesOf gives them in the order of their upload. So a second copy shows that the first was once whole.
func copiesOf(name string) []string {
	if IsVital(name) {
		return []string{name, SparePrefix + name}
	}
	return []string{name}
}

// read takes either copy. It reports damage only if both are known to have it.
func (s store) read(ctx context.Context, o Object, w io.Writer) (failure error) {
	if !IsVital(o.Name) {
		return s.readCopy(ctx, o.Name, w)
	}
	for _, name := range copiesOf(o.Name) {
		var data bytes.Buffer
		err := s.readCopy(ctx, name, &data)
		if err == nil {
			_, err = data.WriteTo(w)
			return err
		}
		if failure == nil || isDamage(failure) && !isDamage(err) {
			failure = err
		}
	}
	return failure
}

func isDamage(err error) bool { return ReasonOf(err) == api.ArchiveDamaged }

// readCopies fails unless every copy is intact, and names the first that is not.
func (s store) readCopies(ctx context.Context, o Object) (bad string, err error) {
	for _, name := range copiesOf(o.Name) {
		if err := s.readCopy(ctx, name, io.Discard); err != nil {
			return name, err
		}
	}
	return "", nil
}

// keepTwice reads an object. If just one of its copies is intact, it stores both anew and changes o, since a bucket may let nothing be replaced.
func (r *round) keepTwice(ctx context.Context, o *Object) error {
	bad, damage := r.readCopies(ctx, *o)
	if isDamage(damage) { // one wrong answer must not start a copy that takes hours
		bad, damage = r.readCopies(ctx, *o)
	}
	if !isDamage(damage) || !IsVital(o.Name) {
		return damage
	}
	data, err := r.get(ctx, *o)
	if err != nil {
		return err
	}
	folder, _, _ := strings.Cut(o.Name, "/")
	fresh, err := r.put(ctx, folder, r.manifest.End.Index, data)
	if err != nil {
		return err
	}
	if *o, r.changed = fresh, true; !neverStored(bad, damage) {
		r.noteMend(damage)
	}
	return nil
}

// neverStored reports whether a copy may be missing only because release 0.5.0 uploaded its object.
func neverStored(name string, damage error) bool {
	return strings.HasPrefix(name, SparePrefix) && errors.Is(damage, bucket.ErrNotFound)
}

// eachBadCopy calls found for each copy that cannot be read while the other can, with the true bytes.
func (s store) eachBadCopy(ctx context.Context, listed map[string]int, found func(name string, data []byte, cause error) error) (err error) {
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if !IsVital(name) {
			continue
		}
		if bad, cause := s.readCopies(ctx, Object{Name: name}); cause != nil {
			if data, lost := s.get(ctx, Object{Name: name}); lost == nil {
				err = errors.Join(err, found(bad, data, cause))
			}
		}
	}
	return err
}

// MendCopies replaces each bad copy in a backup by the other, under its own name.
func MendCopies(ctx context.Context, b bucket.Bucket, listed map[string]int) (count int, err error) {
	err = store{b}.eachBadCopy(ctx, listed, func(name string, data []byte, _ error) error {
		count++
		return b.Put(ctx, name, data)
	})
	return count, err
}

// CheckCopies reports each object that is down to one copy.
func (a *Archive) CheckCopies(ctx context.Context) error {
	listed, _ := Listed(ctx, a.Bucket, a.Manifest) // whoever reads the objects meets any error
	return a.eachBadCopy(ctx, listed, func(name string, _ []byte, cause error) error {
		if neverStored(name, cause) && !a.isBackup() {
			return nil
		}
		return fmt.Errorf("the copy %s is missing or damaged", name)
	})
}
