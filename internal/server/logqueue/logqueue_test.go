package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
)

func TestLinesThatNobodyReadsAreDroppedAndCounted(t *testing.T) {
	const sent = 3 * maxLines
	unread, w := io.Pipe()
	var q *Queue
	q = New(w, func(lines int64) { fmt.Fprintln(q, -lines) })
	for i := range sent {
		fmt.Fprintln(q, i)
	}
	q.Flush() // it gives up

	read, last := 0, -1
	for lines := bufio.NewReader(unread); ; read++ {
		var n int
		if _, err := fmt.Fscanln(lines, &n); err != nil {
			t.Fatal(err)
		}
		if n < 0 {
			if read < maxLines || read-n != sent {
				t.Errorf("of %d lines, %d were read and %d called dropped", sent, read, -n)
			}
			return
		}
		if n <= last {
			t.Fatalf("line %d follows line %d", n, last)
		}
		last = n
	}
}
