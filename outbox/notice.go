package outbox

import (
	"bytes"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/weirlog/weir/outbox/internal/mirror"
)

const (
	noticeName    = "FORGOTTEN"
	overtakenName = "OVERTAKEN"
	reversedName  = "REVERSED"
	// shownNoticeBytes bounds what the status repeats of the notice.
	shownNoticeBytes = 600
)

// notice is a file in the store's folder, which tells of harm that only callers can
// put right. So it is a problem until a person deletes it.
type notice struct {
	name, harm, advice string

	folder *folder
	log    *slog.Logger
	text   atomic.Pointer[[]byte] // nil bytes if there is no file
}

func forgottenNotice(f *folder, log *slog.Logger) *notice {
	return &notice{name: noticeName, harm: "the outbox has forgotten transfers", advice: "Repeat every request whose end you have not seen", folder: f, log: log}
}

func overtakenNotice(f *folder, log *slog.Logger) *notice {
	return &notice{name: overtakenName, harm: "a restore undid the voids of transfers that another outbox has then paid", advice: "Reverse those payments", folder: f, log: log}
}

func reversedNotice(f *folder, log *slog.Logger) *notice {
	return &notice{name: reversedName, harm: "since a restore, transfers have ended otherwise than their callers were told", advice: "Check those sales", folder: f, log: log}
}

func (n *notice) stands() bool { return *n.text.Load() != nil }

// read looks at the file. It is for the store's loop.
func (n *notice) read() error {
	text, err := mirror.ReadOne(n.folder, n.name)
	if err == nil {
		n.text.Store(&text)
	}
	return err
}

// postNotice says that damage has taken transfers.
func (t *tx) postNotice(format string, args ...any) {
	t.draft(t.store.notice, format, args...)
	t.postDrafts()
}

// draft holds a line for postDrafts, since posting writes a notice's whole file.
func (t *tx) draft(n *notice, format string, args ...any) {
	if t.drafts == nil {
		t.drafts = map[*notice][]byte{}
	}
	if line := fmt.Appendf(nil, format+"\n", args...); !bytes.Contains(*n.text.Load(), line) {
		t.drafts[n] = append(t.drafts[n], line...)
	}
}

// postDrafts adds the lines to their notices, durably.
func (t *tx) postDrafts() {
	for n, lines := range t.drafts {
		if t.err == nil {
			t.fail(mirror.Replace(n.folder, n.name, slices.Concat(*n.text.Load(), lines)))
			t.fail(n.read())
			n.log.Error("the outbox needs attention", "error", n.problem())
		}
	}
	t.drafts = nil
}

// problem returns nil unless the notice stands.
func (n *notice) problem() error {
	text := *n.text.Load()
	if text == nil {
		return nil
	}
	return fmt.Errorf("%s. %.*s %s, and then delete %s",
		n.harm, shownNoticeBytes, strings.Join(strings.Fields(string(text)), " "), n.advice, filepath.Join(n.folder.path, n.name))
}
