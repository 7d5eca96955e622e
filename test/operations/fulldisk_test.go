//go:build extras

package operations

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestATrimFreesDisksThatSomethingElseFilled(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(2000)
	for i := range 3 {
		s.must(s.DiskFull(s.context(), i, true))
		s.await(i, "no space to be left", func(status api.Status) bool { return status.Storage.FreeBytes == 0 })
	}
	before := s.status(0).Storage.LogBytes
	s.trim(s.last(), 0, 1, 2)
	for i := range 3 {
		s.await(i, "the log to shrink", func(status api.Status) bool { return status.Storage.LogBytes < before/4 })
		s.must(s.DiskFull(s.context(), i, false))
	}
	s.write(100)
	s.checkLog(0, 1, 2)
	s.checkRetries(s.last())
}
