package whole

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"
)

// Each seed has a process of its own. Libraries keep timers and goroutines in globals, which may not pass from one bubble to the next.
const (
	seedVariable, dirVariable = "WEIR_WHOLE_SEED", "WEIR_WHOLE_DIR"
	// exitFrozen means that a goroutine waits for a mutex which another holds while it waits for a disk or an answer. The
	// simulated clock then stands still, though a real one would not, so the run says nothing more of the product. A deadlock looks the same.
	exitFrozen = 3
	failPrefix = "FAILED: "
)

// TestOneSeed is the body of that process.
func TestOneSeed(t *testing.T) {
	seed, err := strconv.ParseUint(os.Getenv(seedVariable), 10, 64)
	if err != nil {
		t.Skip("it is run by TestSeeds")
	}
	cryptotest.SetGlobalRandom(t, seed)
	var running atomic.Pointer[world]
	go watchForFreeze(&running)
	synctest.Test(t, func(*testing.T) {
		w := newWorld(seed, os.Getenv(dirVariable), os.Stdout, fail)
		w.fastClocks = *fastClocks
		running.Store(w)
		w.run()
		exit(0)
	})
}

func fail(why string) {
	fmt.Println(failPrefix + why)
	exit(1)
}

var (
	inBubble = regexp.MustCompile(`(?m)^goroutine \d+ \[([^,\]]+).*synctest bubble.*\]:$`)
	atRest   = regexp.MustCompile(`\(durable\)|^sleep|^sync\.(RW)?Mutex|^coroutine|^synctest|^(select \(no cases\))`)
)

// watchForFreeze runs outside the bubble. It goes by the goroutines' states and not by the time, so a busy host cannot mislead it.
func watchForFreeze(running *atomic.Pointer[world]) {
	stacks := make([]byte, 64<<20)
	for range time.Tick(time.Second) {
		w := running.Load()
		if w == nil || w.stirred.Swap(false) {
			continue
		}
		dump := stacks[:runtime.Stack(stacks, true)]
		frozen := bytes.Contains(dump, []byte("Mutex."))
		for _, state := range inBubble.FindAllSubmatch(dump, -1) {
			frozen = frozen && atRest.Match(state[1])
		}
		if !frozen || w.stirred.Load() {
			continue
		}
		for stack := range bytes.SplitSeq(dump, []byte("\n\n")) {
			if bytes.Contains(stack, []byte("Mutex.")) || bytes.Contains(stack, []byte("processFile).Sync")) {
				fmt.Printf("%s\n\n", stack)
			}
		}
		exit(exitFrozen)
	}
}

// exit gets past package testing, which takes os.Exit(0) for a mistake.
func exit(code int) { syscall.Exit(code) }
