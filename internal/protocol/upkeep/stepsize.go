package upkeep

import "time"

const (
	leastStep = 4 << 10
	// quickStep is a step too short to notice, however fast the log's syncs are.
	quickStep = 2 * time.Millisecond
)

// stepSize learns how many bytes can be moved in about the time of one of the log's
// syncs. That depends on the disk, and on how much of the data is in memory.
type stepSize int

func (s stepSize) bytes() int { return max(int(s), leastStep) }

// fit takes how long a step of some size took.
func (s *stepSize) fit(bytes int, took, syncDelay time.Duration) {
	if usual := max(syncDelay, quickStep); took > 2*usual {
		*s = stepSize(bytes / 2)
	} else if took < usual {
		*s = stepSize(min(2*bytes, largestStep))
	}
}
