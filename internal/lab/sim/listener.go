package sim

import (
	"context"
	"log/slog"
	"strings"
)

// listener is a validator's slog.Handler. Each line counts as a path reached,
// and marks a moment of change.
type listener struct{ *machine }

func (l listener) WithAttrs([]slog.Attr) slog.Handler { return l }
func (l listener) WithGroup(string) slog.Handler      { return l }

func (l listener) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || l.story != nil
}

func (l listener) Handle(_ context.Context, line slog.Record) error {
	path, _, _ := strings.Cut(line.Message, ";")
	text := line.Message
	line.Attrs(func(a slog.Attr) bool {
		text += " " + a.String()
		if a.Key == "why" || a.Key == "step" {
			cause, _, _ := strings.Cut(a.Value.String(), ":")
			path += ": " + strings.Map(withoutDigits, cause)
		}
		return true
	})
	l.tell("%s: %s", l.name, text)
	switch {
	case line.Level >= slog.LevelError:
		l.failf("%s logged an error: %s", l.name, text)
	case line.Level >= slog.LevelInfo:
		if life := l.past.lives[l.past.lastID]; life != nil && strings.HasPrefix(path, "retiring") {
			life.retiring = l.process
		}
		l.reach(path)
		l.ambush(l.machine)
	}
	return nil
}

func withoutDigits(r rune) rune {
	if r >= '0' && r <= '9' {
		return -1
	}
	return r
}
