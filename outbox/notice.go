package outbox

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/weirlog/weir/outbox/internal/mirror"
)

const (
	noticeName = "FORGOTTEN"
	// shownNoticeBytes bounds what the status repeats of the notice.
	shownNoticeBytes = 600
)

// notice is a file in the store's folder, which says that damage has taken transfers.
// Only their callers can put them again, so it is a problem until a person deletes it.
type notice struct {
	folder *folder
	log    *slog.Logger
	text   atomic.Pointer[[]byte] // nil bytes if there is no file
}

func (n *notice) stands() bool { return *n.text.Load() != nil }

// read looks at the file. It is for the store's loop.
func (n *notice) read() error {
	text, err := mirror.ReadOne(n.folder, noticeName)
	if err == nil {
		n.text.Store(&text)
	}
	return err
}

// postNotice adds a line to the notice, durably.
func (t *tx) postNotice(format string, args ...any) {
	n, line := t.store.notice, fmt.Sprintf(format, args...)+"\n"
	if text := string(*n.text.Load()); t.err == nil && !strings.Contains(text, line) {
		t.fail(mirror.Replace(n.folder, noticeName, []byte(text+line)))
		t.fail(n.read())
		n.log.Error("the outbox's store is damaged", "error", n.problem())
	}
}

// problem returns nil unless the notice stands.
func (n *notice) problem() error {
	text := *n.text.Load()
	if text == nil {
		return nil
	}
	return fmt.Errorf("the outbox has forgotten transfers. %.*s Repeat every request whose end you have not seen, and then delete %s",
		shownNoticeBytes, strings.Join(strings.Fields(string(text)), " "), filepath.Join(n.folder.path, noticeName))
}
