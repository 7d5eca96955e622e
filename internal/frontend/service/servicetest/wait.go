package servicetest

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/frontend/limits"
)

// Eventually fails the test unless condition comes true. It is patient, so that
// a busy machine fails nothing.
func Eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// CheckReturned fails the test unless all that was taken from b is given back.
func CheckReturned(t testing.TB, b *limits.Budget) {
	t.Helper()
	for name, quota := range map[string]*limits.Quota{
		"connections": &b.Connections, "calls": &b.Calls, "bytes": &b.Bytes, "transit bytes": &b.Transit, "readers": &b.Readers, "owners": &b.Owners.Quota,
	} {
		Eventually(t, "the budget has all its "+name+" back", func() bool { return quota.Used() == 0 })
	}
}
