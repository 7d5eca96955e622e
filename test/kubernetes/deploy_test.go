//go:build extras && linux

package kubernetes

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTheManifestsPayEachTransferOnceThroughRestarts(t *testing.T) {
	c := newCluster(t)
	for _, manifest := range []string{"validators.yaml", "edges.yaml", "outbox.yaml"} {
		c.follow(manifest)
	}
	var paid []string
	created := time.Now().UTC().Format(time.RFC3339)
	pay := func(reference string) {
		t.Helper()
		for _, shop := range []string{"shop-0", "shop-1"} {
			answer := c.shell(`ip netns exec %s curl -sS -X PUT --oauth2-bearer "$(cat token)" -H 'Weir-Created: %s' -d %s 'http://127.0.0.1:8400/v1/outbox/%[3]s?wait=60s'`,
				shop, created, reference)
			if !strings.Contains(answer, `"state":"committed"`) {
				t.Fatalf("%s answered %s", shop, answer)
			}
		}
		paid = append(paid, reference)
	}
	for _, p := range c.pods {
		p.awaitReady(true)
	}
	pay("first")

	for _, name := range slices.Sorted(maps.Keys(c.pods)) {
		c.pods[name].stop()
		c.pods[name].start()
		c.pods[name].awaitReady(true)
		pay("after-" + name)
	}

	// With a zone gone, the budget must allow no eviction, and nothing may be killed as dead.
	c.pods["weir-0"].stop()
	c.pods["weir-1"].awaitReady(false)
	c.pods["weir-2"].awaitReady(false)
	pay("without-a-zone")

	// Only its marker lets a new pod vote now.
	c.pods["weir-1"].stop()
	c.pods["weir-1"].start()
	pay("with-a-new-pod")

	c.pods["weir-0"].start()
	c.pods["weir-0"].awaitReady(true)
	log := c.shell("weir read --profile weir-cluster/profile.yaml | cut -f5")
	if !slices.Equal(strings.Fields(log), paid) {
		t.Errorf("paid %q, but the log holds:\n%s", paid, log)
	}
}
