// Package bucket stores whole objects by name, in S3 or in a folder. It offers no
// deletion and no conditional write, so nothing above it can come to depend on either.
package bucket

import (
	"context"
	"errors"
	"io"
	"regexp"
)

// ErrNotFound reports an object that the bucket says it does not hold.
var ErrNotFound = errors.New("no such object")

// Bucket may be used from any goroutine. Names are paths with slashes.
type Bucket interface {
	// Put stores an object whole or not at all.
	Put(ctx context.Context, name string, data []byte) error
	// Get copies an object to w. In a folder it does so as disk.Copy does.
	Get(ctx context.Context, name string, w io.Writer) error
	// First returns the first names below a folder, at any depth, in order. It passes over strays.
	First(ctx context.Context, folder string, limit int) ([]string, error)
}

var plainPath = regexp.MustCompile(`^[[:alnum:]][\w-]*(/[[:alnum:]][\w-]*)*$`)

// IsStray reports whether a path cannot be an object's: that of an unfinished Put, a file server's
// snapshots such as .snapshot and #snapshot, or a file that a desktop or a copying tool has added.
func IsStray(path string) bool { return !plainPath.MatchString(path) }

// Syncer is a Bucket that may lose what another program has lately copied into it, until Sync returns.
type Syncer interface {
	Sync(ctx context.Context) error
}

// Opener is Open, or a stand-in for it.
type Opener func(location string) (Bucket, error)

// Open makes no request.
func Open(location string) (Bucket, error) {
	l, err := Parse(location)
	switch {
	case err != nil:
		return nil, err
	case l.bucket == "":
		return volume{directory{l.path, 0o750}}, nil
	}
	return openS3(l)
}
