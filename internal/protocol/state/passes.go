package state

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// A member that was away when a removed name came back cannot tell that validator from the holder of a void certificate.
// So a secret is committed after each removal, which only those know that have been members since.

// maxPasses is how many removals a member may miss.
const maxPasses = 64

// PassDue reports whether a removed validator may know every pass.
func PassDue(c *wire.Cluster) bool {
	return c.Level() >= record.Level5 && len(c.Removed) > 0 && !c.PassIsNew
}

func (s *State) addPass(secret []byte) {
	draft := s.draft()
	draft.Passes = append(draft.Passes[max(0, len(draft.Passes)+1-maxPasses):], &wire.Pass{Index: s.index, Secret: secret})
	draft.PassIsNew = true
	s.cluster.Store(draft)
}

// NewestPass is the index of a pass that no removed validator knows, or zero.
func NewestPass(c *wire.Cluster) uint64 {
	if !c.GetPassIsNew() {
		return 0
	}
	return c.Passes[len(c.Passes)-1].Index
}

// ShowPass is how one validator shows another that it knows a pass. It is nil if the state lacks that.
func ShowPass(c *wire.Cluster, index uint64, from, to string) []byte {
	for _, pass := range slices.Backward(c.GetPasses()) {
		if pass.Index == index {
			mac := hmac.New(sha256.New, pass.Secret)
			mac.Write([]byte(from + " " + to))
			return mac.Sum(nil)
		}
	}
	return nil
}
