//go:build extras

package operations

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// says runs a command that must succeed, and print a text.
func (s *site) says(text string, words ...string) {
	s.t.Helper()
	if output, code := s.run(words...); code != 0 || !strings.Contains(output, text) {
		s.t.Fatalf("weir %v exited with %d, and said %q; want %q", words, code, output, text)
	}
}

// withCursor is a worker that keeps its own cursor, and can undo its work.
func withCursor(consumer string, stored *api.Cursor) client.Worker {
	return client.Worker{
		Consumer: consumer,
		Cursor:   func(context.Context) (api.Cursor, error) { return *stored, nil },
		Undo: func(_ context.Context, kept api.Cursor) error {
			*stored = kept
			return nil
		},
	}
}

func TestSkipTrimmedGivesUpOnlyWhatNobodyServes(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.weir("consumer", "add", "books", "--shards", "1")
	s.write(2 * batchWrites)
	s.trim(batchWrites, 0)
	oldest := s.status(0).FirstPosition
	s.weir("archive", "set", "file://"+t.TempDir(), "--no-encryption")
	s.write(4 * batchWrites)
	s.await(0, "the archive", func(status api.Status) bool { return status.Archive.Position == s.last() })
	s.trim(4*batchWrites, 0)
	s.says(fmt.Sprintf("shard 0: positions 1 to %d are given up", oldest-1), "consumer", "resume", "books", "--skip-trimmed")
	s.consumesExactly(client.Worker{Consumer: "books"}, oldest, s.last())
	s.weir("consumer", "add", "audit", "--shards", "1")
	s.consumesExactly(client.Worker{Consumer: "audit"}, oldest, s.last())
}

func TestAWorkerWithNoCursorYetBeginsAtItsShardsStart(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.write(2 * batchWrites)
	s.weir("consumer", "add", "books", "--shards", "1", "--from", "11")
	for range 2 { // the second time, its books have been emptied
		s.consumesExactly(withCursor("books", new(api.Cursor)), 11, s.last())
	}
	s.trim(batchWrites, 0)
	_, err := s.consume(s.client(), withCursor("books", new(api.Cursor)), s.last())
	s.failsWith(api.Trimmed, err)
	s.weir("consumer", "add", "audit", "--shards", "1")
	s.consumesExactly(withCursor("audit", new(api.Cursor)), s.status(0).FirstPosition, s.last())
}

func TestAWorkerUndoesNothingThatItCannotGetAgain(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(2 * batchWrites)
	s.weir("consumer", "add", "books", "--shards", "1")
	s.weir("consumer", "add", "late", "--shards", "1", "--from", "11")
	s.backUp(dir)
	kept := s.through(s.last())
	s.restore(s.copyOf(dir), kept)
	held := s.lastCursor()
	s.restore(dir, kept)
	stops := func(consumer string) {
		t.Helper()
		stored := held
		_, err := s.consume(s.client(), withCursor(consumer, &stored), s.last())
		if s.failsWith(api.ConsumerStopped, err); stored != held {
			t.Fatalf("the worker of %s has undone its work after position %d", consumer, stored.Position)
		}
	}
	stops("late")
	s.backUp(filepath.Join(t.TempDir(), "next"))
	s.trim(batchWrites, 0)
	stops("books")
}

func TestAStandbyWithAStaleCursorIsNotCalledTrimmed(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.weir("consumer", "add", "books", "--shards", "1")
	s.write(2 * batchWrites)
	end := s.lastCursor()
	s.trim(batchWrites, 0)
	stored := end.At(1)
	s.consumesExactly(client.Worker{Consumer: "books", Cursor: func(context.Context) (read api.Cursor, _ error) {
		read, stored = stored, end.At(s.last()-1) // the holder moves on while the claim is under way
		return read, nil
	}}, s.last(), s.last())
}
