package mailbox

import (
	"runtime"
	"testing"
)

func TestEachSendersValuesComeOnceAndInOrder(t *testing.T) {
	const senders, each = 4, 10_000
	var m Mailbox[[2]int]
	for sender := range senders {
		go func() {
			for i := range each {
				m.Post([2]int{sender, i})
			}
		}()
	}
	for next := [senders]int{}; next != [senders]int{each, each, each, each}; runtime.Gosched() {
		m.Drain(func(got [2]int) {
			if got[1] != next[got[0]] {
				t.Fatalf("got %v after %v", got, next)
			}
			next[got[0]]++
		})
	}
}
