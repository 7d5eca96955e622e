package whole

import (
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"
)

// reachedPrefix begins the lines that say what a run has come upon.
const reachedPrefix = "reached: "

// story is the trace of a run: what was done to the product, and what that logged.
type story struct {
	began   time.Time
	trace   io.Writer
	fail    func(string)
	reached sync.Map
}

func newStory(trace io.Writer, fail func(string)) *story {
	return &story{began: time.Now(), trace: trace, fail: fail}
}

func (s *story) now() time.Duration { return time.Since(s.began) }

func (s *story) tell(format string, args ...any) {
	fmt.Fprintf(s.trace, "%8.3f %s\n", s.now().Seconds(), fmt.Sprintf(format, args...))
}

// failf does not return.
func (s *story) failf(format string, args ...any) {
	s.fail(fmt.Sprintf("at %.3f s, %s", s.now().Seconds(), fmt.Sprintf(format, args...)))
}

// must is for what the simulation itself needs.
func (s *story) must(err error) {
	if err != nil {
		s.failf("the set-up failed: %v", err)
	}
}

// reach notes a case that the seeds together must come upon, or else their passing would prove little.
func (s *story) reach(what string) {
	if _, again := s.reached.LoadOrStore(what, true); !again {
		fmt.Fprintln(s.trace, reachedPrefix+what)
	}
}

// logger writes a process's log into the story, for as long as it lives.
func (s *story) logger(p *process) *slog.Logger {
	return slog.New(slog.NewTextHandler(processLog{s, p}, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return a
	}}))
}

type processLog struct {
	story *story
	*process
}

func (l processLog) Write(line []byte) (int, error) {
	if l.alive() {
		l.story.tell("  %s: %s", l.host.name, line[:len(line)-1])
	}
	return len(line), nil
}
