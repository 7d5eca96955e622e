//go:build extras

package sim

import "testing"

// In one of these seeds, a follower passes its trial just before its link narrows again.
func TestNoLeaderHandsOverOnTheWordOfAnOldTrial(t *testing.T) {
	t.Parallel()
	slowTheFollowersLinks(t, 24)
}
