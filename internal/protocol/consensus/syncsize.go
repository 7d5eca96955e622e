package consensus

import "time"

const (
	// A validator that is catching up still syncs, and so answers, regularly.
	maxSyncBytes = 4 << 20
	// Below slowRate, in bytes a second, its syncs have only smallSyncBytes, if they keep leastPace of the rate.
	smallSyncBytes, slowRate, leastPace = 1 << 20, 8 << 20, 0.8
	// So many in a row must fall short of that. The next trial then waits for twice as many large syncs as the last did.
	shortfallsAllowed, longestWait = 3, 256
)

// syncSize chooses how much one sync may take. After a power cut, a start reads and writes again what the last two took,
// and an election may wait for that. But a disk that is slow by its syncs, and not by its bytes, needs large ones.
type syncSize struct {
	small      bool
	largeRate  float64
	shortfalls int
	// The next trial of small syncs comes after wait large ones, of which waited have passed.
	wait, waited int
}

func (s *syncSize) limit() int {
	if s.small {
		return smallSyncBytes
	}
	return maxSyncBytes
}

// note takes each sync. Only one that was nearly full shows the disk's rate.
func (s *syncSize) note(bytes int, took time.Duration) {
	rate := float64(bytes) / max(took, time.Microsecond).Seconds()
	switch {
	case bytes < s.limit()*3/4:
	case !s.small:
		s.waited++
		s.small, s.largeRate, s.shortfalls = rate < slowRate && s.waited > s.wait, rate, 0
	case rate >= leastPace*s.largeRate:
		s.small, s.shortfalls = rate < slowRate, 0
	default:
		if s.shortfalls++; s.shortfalls == shortfallsAllowed {
			*s = syncSize{wait: min(max(2*s.wait, 8), longestWait)}
		}
	}
}
