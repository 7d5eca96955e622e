package cpu

import "runtime"

// AddThreadForDisk lets the runtime run one more thread than there are cores.
// A thread that waits for a sync keeps its place for up to 10 ms, and on a small
// machine that leaves much of a core idle. A lower limit, from GOMAXPROCS or from
// a container's quota, is left alone.
func AddThreadForDisk() {
	if cores := runtime.NumCPU(); runtime.GOMAXPROCS(0) == cores {
		runtime.GOMAXPROCS(cores + 1)
	}
}
