package outbox

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox/internal/twin"
)

// A notice is a file in the store's folder, which says that the outbox has forgotten references.
// Until a person deletes it, the outbox takes no new reference, since that may be a repeat.
type notice string

const (
	// forgotten means that some rows are gone, and the rest are right.
	forgotten notice = "FORGOTTEN"
	// outdated means that any row may be out of date, so nothing is sent either.
	outdated notice = "OUTDATED"
)

var advice = map[notice]string{
	forgotten: "Look for those transfers in the log, and make sure that no program puts a committed one again.",
	outdated: "Nothing is sent, since a waiting transfer may be a repeat, or may have been cancelled. " +
		"Put the right folder back, or else compare the waiting transfers with the log and with your own records, and cancel the repeats.",
}

// shownNoticeBytes bounds what an error repeats of a notice.
const shownNoticeBytes = 600

type notices struct {
	folder *folder
	log    *slog.Logger

	mu   sync.Mutex
	text map[notice]string // replaced, never changed
}

func (n *notices) standing() map[notice]string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.text
}

// read looks at the files. It is for the store's loop.
func (n *notices) read() error {
	text := map[notice]string{}
	for kind := range advice {
		data, err := twin.ReadOne(n.folder, string(kind))
		if err != nil {
			return err
		}
		if data != nil {
			text[kind] = string(data)
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.text = text
	return nil
}

// post adds a line to a notice, durably.
func (t *tx) post(kind notice, format string, args ...any) {
	n, line := t.store.notices, fmt.Sprintf(format, args...)+"\n"
	if text := n.standing()[kind]; t.err == nil && !strings.Contains(text, line) {
		t.fail(twin.Replace(n.folder, string(kind), []byte(text+line)))
		t.fail(n.read())
		n.log.Error("the outbox has forgotten transfers", "what", strings.TrimSpace(line), "advice", advice[kind], "notice", n.path(kind))
	}
}

func (n *notices) path(kind notice) string { return filepath.Join(n.folder.path, string(kind)) }

func (n *notices) holdsSending() bool {
	_, held := n.standing()[outdated]
	return held
}

// refusal returns nil unless a notice stands.
func (n *notices) refusal() error {
	standing := n.standing()
	for _, kind := range []notice{outdated, forgotten} {
		if text, stands := standing[kind]; stands {
			return api.Errorf(Forgot, "the outbox has forgotten transfers, and takes no new reference. %.*s %s Then delete %s",
				shownNoticeBytes, strings.Join(strings.Fields(text), " "), advice[kind], n.path(kind))
		}
	}
	return nil
}
