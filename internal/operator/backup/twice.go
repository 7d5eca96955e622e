package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/weirlog/weir/internal/operator/archive"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk"
)

const spareFolder = "spare/"

// twice keeps a second copy of each vital object, since one disk loses bytes far more often than a bucket does.
type twice struct{ bucket.Bucket }

func (t twice) Put(ctx context.Context, name string, data []byte) error {
	if archive.IsVital(name) {
		if err := t.Bucket.Put(ctx, spareFolder+name, data); err != nil {
			return err
		}
	}
	return t.Bucket.Put(ctx, name, data)
}

func (t twice) Get(ctx context.Context, name string, w io.Writer) error {
	if archive.IsVital(name) {
		if data, ok := t.intact(ctx, name); ok {
			_, err := w.Write(data)
			return err
		}
		name = spareFolder + name
	}
	err := t.Bucket.Get(ctx, name, w)
	if disk.IsUnreadable(err) { // a bad block is damage, and no outage
		return errors.Join(err, bucket.ErrNotFound)
	}
	return err
}

func (t twice) intact(ctx context.Context, name string) ([]byte, bool) {
	var data bytes.Buffer
	err := t.Bucket.Get(ctx, name, &data)
	return data.Bytes(), err == nil && archive.IsIntact(name, data.Bytes())
}

// eachBadCopy calls found with the name and the true bytes of each copy that is damaged, and whose other copy is not.
func (t twice) eachBadCopy(ctx context.Context, listed map[string]int, found func(name string, data []byte) error) (err error) {
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if !archive.IsVital(name) {
			continue
		}
		first, firstGood := t.intact(ctx, name)
		if second, secondGood := t.intact(ctx, spareFolder+name); firstGood && !secondGood {
			err = errors.Join(err, found(spareFolder+name, first))
		} else if secondGood && !firstGood {
			err = errors.Join(err, found(name, second))
		}
	}
	return err
}

func errBadCopy(name string, _ []byte) error {
	return fmt.Errorf("the copy %s is missing or damaged", name)
}
