package rank

import (
	"testing"
	"time"
)

func TestWhichWaitsAQueueExplains(t *testing.T) {
	ms := func(n int) time.Duration { return time.Duration(n) * time.Millisecond }
	type moment struct{ at, length, turn, lastSync, median int } // in milliseconds
	for when, c := range map[string]struct {
		moments []moment
		want    bool
	}{
		"it waits for two syncs, and the others for one": {[]moment{{0, 4148, 2100, 2010, 2093}}, true},
		"upkeep goes before both of its syncs":           {[]moment{{0, 8000, 4000, 4020, 2010}}, true},
		"the others have just recovered":                 {[]moment{{0, 3000, 1000, 2010, 2010}, {2000, 5000, 3000, 2010, 20}}, true},
		"it hangs beside fast disks":                     {[]moment{{0, 600, 600, 10, 20}}, false},
		"it hangs beside slow disks with queues":         {[]moment{{0, 0, 0, 600, 1800}, {4000, 2500, 2000, 1200, 1800}}, false},
		"its syncs alone are slow":                       {[]moment{{0, 1600, 100, 1500, 100}}, false},
		"it hangs after all have recovered":              {[]moment{{0, 0, 0, 2010, 4000}, {4000, 1600, 1600, 10, 20}}, false},
		"all hung, and it alone still does":              {[]moment{{0, 4000, 4000, 10, 4000}, {600, 4600, 4600, 10, 20}}, false},
	} {
		var q Queue
		var got bool
		for _, m := range c.moments {
			got = q.Explains(time.Unix(0, 0).Add(ms(m.at)), Wait{Length: ms(m.length), Turn: ms(m.turn), LastSync: ms(m.lastSync)}, ms(m.median))
		}
		if got != c.want {
			t.Errorf("when %s: got %t", when, got)
		}
	}
}

func TestWhichSyncsShowAHungDisk(t *testing.T) {
	const ms = time.Millisecond
	for when, c := range map[string]struct {
		Wait
		others time.Duration
		want   bool
	}{
		"it is small, and the others' hold seconds of bytes": {Wait{Turn: 2600 * ms, Bare: 600 * ms, ForBytes: 10 * ms}, 3500 * ms, true},
		"it holds as many bytes":                             {Wait{Turn: 3500 * ms, Bare: 600 * ms, ForBytes: 2500 * ms}, 3500 * ms, false},
		"the gauge has yet to learn that all have slowed":    {Wait{Turn: 2300 * ms, Bare: 10 * ms}, 2100 * ms, false},
		"no other voter is heard":                            {Wait{Turn: time.Minute, Bare: 10 * ms}, 0, false},
	} {
		if got := c.Lapped(c.others); got != c.want {
			t.Errorf("when %s: got %t", when, got)
		}
	}
}

// The first two are of healthy leaders among nine equal disks, whose syncs took 2 s.
func TestAQueueAllowsForBytesAndForABareSync(t *testing.T) {
	const ms = time.Millisecond
	for when, c := range map[string]struct {
		Wait
		median time.Duration
		want   bool
	}{
		"a full sync waits for upkeep":          {Wait{Length: 4560 * ms, Turn: 4560 * ms, LastSync: 2010 * ms, ForBytes: 580 * ms}, 4558 * ms, true},
		"a bare sync comes between its two":     {Wait{Length: 12000 * ms, Turn: 3900 * ms, LastSync: 4020 * ms, ForBytes: 700 * ms}, 2000 * ms, true},
		"a full sync hangs":                     {Wait{Length: 5200 * ms, Turn: 5200 * ms, LastSync: 2010 * ms, ForBytes: 580 * ms}, 4558 * ms, false},
		"its disk alone is slow with the bytes": {Wait{Length: 1600 * ms, Turn: 1600 * ms, LastSync: 100 * ms, ForBytes: 9000 * ms}, 100 * ms, false},
	} {
		if got := new(Queue).Explains(time.Unix(0, 0), c.Wait, c.median); got != c.want {
			t.Errorf("when %s: got %t", when, got)
		}
	}
}
