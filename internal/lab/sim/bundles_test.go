package sim

import (
	"flag"
	"testing"
)

var withBundles = flag.Bool("bundles", false, "send bundles in the tests of recoveries too")

func TestBundlesAmidFaults(t *testing.T) {
	const usualSeeds = 40
	count, reached := *seedCount, map[string]int{}
	if count == quickSeeds {
		count = usualSeeds
	}
	playSeeds(t, *firstSeed, count, reached, func(seed uint64) (Report, error) { return run(seed, storyWriter(), func(p *plan) { p.bundles = true }) })
	for _, path := range []string{
		"bundle in the log", "bundle of duplicates", "unbundle", "malformed", "conflict", "void won", "retired_key", "too_old", "leader_lost",
		"ordered request that followed another", "packed Forward", "an ingress found a resend", "trimmed the log", "level raised",
	} {
		if t.Logf("%9d %s", reached[path], path); reached[path] == 0 && count >= usualSeeds {
			t.Errorf("no run reached %q", path)
		}
	}
}
