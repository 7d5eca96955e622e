package pki

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// watched is a value parsed from files. It compares their contents at each
// use, which costs far less than the handshake that needs it and, unlike
// modification times, misses nothing.
type watched[T any] struct {
	paths []string
	parse func(contents [][]byte) (T, error)

	mu       sync.Mutex
	contents [][]byte // what was last parsed, well or not
	value    T
}

func watch[T any](parse func(contents [][]byte) (T, error), paths ...string) (*watched[T], error) {
	w := &watched[T]{paths: paths, parse: parse}
	var err error
	if w.contents, err = readAll(paths); err != nil {
		return nil, err
	}
	if w.value, err = parse(w.contents); err != nil {
		return nil, fmt.Errorf("%s: %w", strings.Join(paths, " and "), err)
	}
	return w, nil
}

// current returns the last value that parsed. Files are replaced one at a time,
// so a new certificate beside an old key is normal for a moment.
func (w *watched[T]) current() T {
	w.mu.Lock()
	defer w.mu.Unlock()
	contents, err := readAll(w.paths)
	if slices.EqualFunc(contents, w.contents, bytes.Equal) {
		return w.value
	}
	w.contents = contents
	var value T
	if err == nil {
		value, err = w.parse(contents)
	}
	if err != nil {
		slog.Warn("TLS files changed but cannot be used; keeping the earlier ones", "files", w.paths, "error", err)
		return w.value
	}
	slog.Info("loaded new TLS files", "files", w.paths)
	w.value = value
	return value
}

func readAll(paths []string) ([][]byte, error) {
	contents := make([][]byte, len(paths))
	for i, path := range paths {
		raw, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if contents[i], _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), raw); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return contents, nil
}
