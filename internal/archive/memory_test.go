package archive_test

import (
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/weirlog/weir/internal/storage/bucket"
)

// memory is an honest bucket.
type memory struct {
	mu      sync.Mutex
	objects map[string][]byte
	// uploaded are the names, in the order of their arrival.
	uploaded []string
}

func newMemory() *memory { return &memory{objects: map[string][]byte{}} }

func (m *memory) Put(_ context.Context, name string, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, held := m.objects[name]; held {
		panic("an upload would replace " + name)
	}
	m.objects[name], m.uploaded = slices.Clone(data), append(m.uploaded, name)
	return nil
}

func (m *memory) Get(_ context.Context, name string, w io.Writer) error {
	m.mu.Lock()
	data, found := m.objects[name]
	m.mu.Unlock()
	if !found {
		return bucket.ErrNotFound
	}
	_, err := w.Write(data)
	return err
}

func (m *memory) First(_ context.Context, folder string, limit int) ([]string, error) {
	names := m.below(folder + "/")
	return names[:min(len(names), limit)], nil
}

func (m *memory) below(prefix string) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := slices.DeleteFunc(slices.Collect(maps.Keys(m.objects)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	slices.Sort(names)
	return names
}
