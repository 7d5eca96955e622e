package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

// Progress shows describe's line until stop is called: in place on a terminal,
// and otherwise every few seconds if it has changed. Quick work shows nothing.
// describe runs on another goroutine.
func Progress(w io.Writer, describe func() string) (stop func()) {
	terminal, every := IsTerminal(w), 5*time.Second
	if terminal {
		every = 300 * time.Millisecond
	}
	const wipe = "\r\x1b[K"
	done := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		ticker := time.NewTicker(every)
		defer ticker.Stop()
		for shown := ""; ; {
			select {
			case <-ticker.C:
				if line := Printable(describe()); terminal {
					fmt.Fprint(w, wipe, fitWidth(w.(*os.File), line))
				} else if line != shown {
					fmt.Fprintln(w, line)
					shown = line
				}
			case <-done:
				if terminal {
					fmt.Fprint(w, wipe)
				}
				return
			}
		}
	})
	return sync.OnceFunc(func() {
		close(done)
		running.Wait()
	})
}

// fitWidth cuts a line that would wrap, since only one row can be redrawn.
func fitWidth(terminal *os.File, line string) string {
	width, _, err := term.GetSize(int(terminal.Fd()))
	if runes := []rune(line); err == nil && width > 1 && len(runes) >= width {
		return string(runes[:width-1])
	}
	return line
}
