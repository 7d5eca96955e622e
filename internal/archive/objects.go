// Package archive keeps a log's whole history in a bucket, as immutable objects that are named
// by their content, and manifests that list them. docs/format-archive.md describes both.
//
// No name is ever used twice, and each manifest stands alone. So
// uploaders need no lock: two at once, or one that is late, only add objects.
package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
)

// maxObjectBytes bounds what a wrong answer can make a reader hold.
const maxObjectBytes = 1 << 30

// Problem is an error that waiting will not cure.
type Problem struct {
	Reason  api.ArchiveProblem
	Message string
	cause   error
}

func (p *Problem) Error() string { return p.Message }
func (p *Problem) Unwrap() error { return p.cause }

func problemf(reason api.ArchiveProblem, format string, args ...any) error {
	return &Problem{Reason: reason, Message: fmt.Sprintf(format, args...)}
}

// ReasonOf is empty for nil.
func ReasonOf(err error) api.ArchiveProblem {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Reason
	} else if err != nil {
		return api.ArchiveUnavailable
	}
	return ""
}

// Object is named by a path that ends with the SHA-256 of its stored bytes.
type Object struct {
	Name  string `json:"name"`
	Bytes int    `json:"bytes"`
}

// store checks all that passes to and from a bucket.
type store struct{ bucket.Bucket }

// spread spells a number as a path, so that no folder comes to hold more than a few thousand names.
func spread(n uint64) string {
	digits := fmt.Sprintf("%016x", n)
	return digits[:6] + "/" + digits[6:9] + "/" + digits[9:12] + "/" + digits[12:]
}

// put returns once it has read the object back. The index is that of an entry, and only sorts the names.
// Their random part keeps a second upload of the same bytes, which a store might tear, from replacing the first.
func (s store) put(ctx context.Context, folder string, index uint64, data []byte) (Object, error) {
	return s.putRanked(ctx, folder, index, rand.Uint32(), data)
}

func (s store) putRanked(ctx context.Context, folder string, index uint64, rank uint32, data []byte) (Object, error) {
	o := newObject(folder, index, rank, data)
	for _, name := range copiesOf(o.Name) {
		if err := s.Put(ctx, name, data); err != nil {
			return o, fmt.Errorf("uploading to %s: %w", folder, err)
		}
		if err := s.readBack(ctx, name); err != nil {
			return o, err
		}
	}
	return o, nil
}

func newObject(folder string, index uint64, rank uint32, data []byte) Object {
	return Object{fmt.Sprintf("%s/%s-%08x-%x", folder, spread(index), rank, sha256.Sum256(data)), len(data)}
}

func (s store) readBack(ctx context.Context, name string) error {
	if err := s.readCopy(ctx, name, io.Discard); err != nil {
		// Nothing lists the object yet, so this is no damage to the archive.
		return problemf(api.ArchiveUnavailable, "reading back an upload: %v", err)
	}
	return nil
}

func (s store) putJSON(ctx context.Context, folder string, index uint64, value any) (Object, error) {
	data, err := json.Marshal(value)
	if err != nil {
		return Object{}, err
	}
	return s.put(ctx, folder, index, data)
}

// readCopy gives w whatever can be read, even of a damaged copy.
func (s store) readCopy(ctx context.Context, name string, w io.Writer) error {
	hash := sha256.New()
	switch err := s.Get(ctx, name, io.MultiWriter(&bounded{maxObjectBytes}, hash, w)); {
	case errors.Is(err, bucket.ErrNotFound):
		return &Problem{api.ArchiveDamaged, fmt.Sprintf("the object %s is missing", name), err}
	case disk.IsUnreadable(err):
		return problemf(api.ArchiveDamaged, "the object %s has a bad sector", name)
	case err != nil:
		return fmt.Errorf("reading %s: %w", name, err)
	case !strings.HasSuffix(name, hex.EncodeToString(hash.Sum(nil))):
		return problemf(api.ArchiveDamaged, "the object %s fails its hash", name)
	}
	return nil
}

func (s store) get(ctx context.Context, o Object) ([]byte, error) {
	data := bytes.NewBuffer(make([]byte, 0, min(max(o.Bytes, 0), maxObjectBytes)))
	err := s.read(ctx, o, data)
	return data.Bytes(), err
}

func (s store) getJSON(ctx context.Context, o Object, into any) error {
	data, err := s.get(ctx, o)
	if err == nil && json.Unmarshal(data, into) != nil {
		return errMalformed(o)
	}
	return err
}

func errMalformed(o Object) error {
	return problemf(api.ArchiveDamaged, "the object %s does not hold what it is listed for", o.Name)
}

// bounded is a writer that only counts.
type bounded struct{ left int }

func (b *bounded) Write(data []byte) (int, error) {
	if b.left -= len(data); b.left < 0 {
		return 0, errors.New("it is larger than any object")
	}
	return len(data), nil
}
