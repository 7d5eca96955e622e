package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pageOf numbers its records from first.
func pageOf(first uint64, payloads ...string) (page api.Page) {
	for i, payload := range payloads {
		page.Cursor.Position = first + uint64(i)
		page.Records = append(page.Records, api.Record{Position: page.Cursor.Position, Payload: []byte(payload)})
	}
	return page
}

func fileToAppend(t *testing.T, text string) (file *os.File, contents func() string) {
	path := filepath.Join(t.TempDir(), "books")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	t.Cleanup(func() { file.Close() })
	return file, func() string {
		text, err := os.ReadFile(path)
		must(t, err)
		return string(text)
	}
}

func TestARecordInAFileCountsOnlyOnceThatIsSynced(t *testing.T) {
	file, contents := fileToAppend(t, "")
	synced, done, failure := "", uint64(0), error(nil)
	d := NewDelivery(t.Context(), RecordFormat{Raw: true}.Printer(file), func(_ context.Context, r api.Record) {
		if done = r.Position; synced != "a\nb\n" {
			t.Errorf("record %d counts with %q synced", done, synced)
		}
	})
	sync := d.sync
	d.sync = func() error { synced = contents(); return errors.Join(sync(), failure) }
	must(t, d.Apply(t.Context(), api.Lease{}, pageOf(1, "a", "b")))
	failure = syscall.EIO
	if err := d.Apply(t.Context(), api.Lease{}, pageOf(3, "c")); !errors.Is(err, failure) || done != 2 || !d.printer.output.named {
		t.Errorf("after a failed sync, record %d counts: %v", done, err)
	}
}

func TestOnlyHalfOfARecordIsCutFromAFilesEnd(t *testing.T) {
	raw, json := RecordFormat{Raw: true}, RecordFormat{JSON: true}
	for _, c := range []struct {
		format       RecordFormat
		before, kept string
	}{
		{raw, "", ""},
		{raw, "pay 10\n", "pay 10\n"},
		{raw, "pay 10\npay 3", "pay 10\n"},
		{raw, "pay 3\x00\x00", ""},
		{raw, "pay 10\n\x00\x00", "pay 10\n"},
		{raw, "pay 10", "pay 10\n"}, // it was handled, and an editor has taken its line break
		{json, "{}\n{\"pos", "{}\n"},
		{json, `{"position":7,"time":"20`, ""},
		{json, `{"position":7}`, `{"position":7}` + "\n"},
		{json, "a heading", "a heading\n"},
	} {
		file, contents := fileToAppend(t, c.before)
		page, printer := pageOf(2, "pay 20", "pay 30"), c.format.Printer(file)
		printer.Mend(func(visit func(*api.Record) bool) error {
			_ = visit(&page.Records[0]) && visit(&page.Records[1])
			return nil
		}, io.Discard)
		var line strings.Builder
		for _, p := range []*RecordPrinter{printer, c.format.Printer(&line)} {
			must(t, errors.Join(p.Print(&page.Records[0]), p.Flush()))
		}
		if got := contents(); got != c.kept+line.String() {
			t.Errorf("a file with %q became %q", c.before, got)
		}
	}
}

// printerProcess prints long lines of one letter, and may have a limit on its file's size.
func printerProcess(t *testing.T, out *os.File, letter string, fileLimit int) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestPrinterProcess$")
	cmd.Env, cmd.Stdout = append(os.Environ(), fmt.Sprintf("WEIR_TEST_PRINTER=%s %d", letter, fileLimit)), out
	must(t, cmd.Start())
	return cmd
}

const processLines, processLineBytes = 300, 10_007

func TestPrinterProcess(t *testing.T) {
	var letter string
	var limit uint64
	if _, err := fmt.Sscan(os.Getenv("WEIR_TEST_PRINTER"), &letter, &limit); err != nil {
		t.Skip("other tests run this as a process")
	} else if limit > 0 {
		must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: limit, Max: limit}))
	}
	printer := RecordFormat{Raw: true}.Printer(os.Stdout)
	for range processLines {
		_ = printer.Print(&api.Record{Payload: []byte(strings.Repeat(letter, processLineBytes))})
	}
	if printer.Flush() != nil {
		syscall.Exit(1)
	}
	syscall.Exit(0)
}

func wholeLines(t *testing.T, text string) (count int) {
	t.Helper()
	for line := range strings.Lines(text) {
		if count++; line != strings.Repeat(line[:1], processLineBytes)+"\n" {
			t.Fatalf("line %d has %d bytes, and is torn", count, len(line))
		}
	}
	return count
}

func TestAWriteThatFindsNoRoomLeavesNoHalfLine(t *testing.T) {
	file, contents := fileToAppend(t, "")
	if err := printerProcess(t, file, "a", 100_000).Wait(); err == nil || wholeLines(t, contents()) == 0 {
		t.Errorf("the printer ended with %v, after %d bytes", err, len(contents()))
	}
}

func TestPrintersThatShareAPipeTearNoLine(t *testing.T) {
	reader, writer, err := os.Pipe()
	must(t, err)
	defer reader.Close()
	var printers []*exec.Cmd
	for _, letter := range "abcd" {
		printers = append(printers, printerProcess(t, writer, string(letter), 0))
	}
	writer.Close()
	text, err := io.ReadAll(reader)
	for _, printer := range printers {
		must(t, errors.Join(err, printer.Wait()))
	}
	if count := wholeLines(t, string(text)); count != len(printers)*processLines {
		t.Errorf("the pipe gave %d lines", count)
	}
}

type writes []string

func (w *writes) Write(p []byte) (int, error) {
	*w = append(*w, string(p))
	return len(p), nil
}

func TestEveryWriteEndsWithALine(t *testing.T) {
	for _, format := range []RecordFormat{{}, {Raw: true}, {JSON: true}} {
		var got writes
		printer := format.Printer(&got)
		for size := 1; size < 200_000; size += size/8 + 1 {
			must(t, printer.Print(&api.Record{Payload: slices.Repeat([]byte("x"), size)}))
		}
		must(t, printer.Flush())
		if i := slices.IndexFunc(got, func(text string) bool { return !strings.HasSuffix(text, "\n") }); i >= 0 || len(got) < 2 {
			t.Errorf("in %+v, write %d of %d ends inside a line", format, i, len(got))
		}
	}
}

func TestARecordInAReadersBufferDoesNotCount(t *testing.T) {
	for _, handles := range []uint64{0, 1, 2, 500, 2999} {
		reader, writer, err := os.Pipe()
		must(t, err)
		go func() {
			defer reader.Close()
			for lines, n := bufio.NewScanner(reader), uint64(0); lines.Scan() && n < handles; n++ {
			}
		}()
		var done atomic.Uint64
		d := NewDelivery(t.Context(), RecordFormat{Raw: true}.Printer(writer), func(_ context.Context, r api.Record) { done.Store(r.Position) })
		err = d.Apply(t.Context(), api.Lease{}, pageOf(1, slices.Repeat([]string{"pay 12.50"}, 3000)...))
		d.Settle()
		if !errors.Is(err, syscall.EPIPE) && !errors.Is(err, client.ErrPending) || done.Load() > handles || handles >= 500 && done.Load() == 0 {
			t.Errorf("the reader died after %d records, and %d count: %v", handles, done.Load(), err)
		}
		writer.Close()
	}
}

func TestALastReadCountsOnlyIfItsReaderOutlivesItAndNothingMoreWaits(t *testing.T) {
	for _, c := range []struct{ dies, offered, counts bool }{{counts: true}, {dies: true}, {offered: true}} {
		synctest.Test(t, func(t *testing.T) {
			var dead, counted atomic.Bool
			r := receipts{hasReader: func() bool { return !dead.Load() }}
			r.taken(1, func() { t.Error("the page's end should count in place of its last record") })
			r.drained(func() { counted.Store(true) })
			time.Sleep(lastReadTime - time.Millisecond)
			early := counted.Load()
			if dead.Store(c.dies); c.offered {
				r.offer()
			}
			time.Sleep(time.Minute)
			if r.settle(); early || counted.Load() != c.counts || r.drained(func() {}) != c.counts {
				t.Errorf("with %+v, the read counts: %v at first, and then %v", c, early, counted.Load())
			}
		})
	}
}

func TestALastReadCountsThoughItsTimerComesEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var counted atomic.Bool
		r := receipts{hasReader: func() bool { return true }}
		r.taken(1, func() { counted.Store(true) })
		r.drained(nil)
		r.mu.Lock()
		r.due = r.due.Add(time.Millisecond) // as when the thread loses its core between the two readings of the clock
		r.mu.Unlock()
		if time.Sleep(2 * lastReadTime); !counted.Load() {
			t.Error("the read never counted")
		}
	})
}

func TestALastReadCountsOnlyOnceItsReaderIsThroughAndAStopWaitsOnlyForTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var working, stopped atomic.Bool
		var counted atomic.Uint64
		d := Delivery{receipts: receipts{hasReader: func() bool { return true }, atWork: working.Load}}
		for _, position := range []uint64{1, 2} {
			working.Store(true)
			stopped.Store(false)
			d.receipts.offer()
			d.receipts.taken(int64(position), func() { counted.Store(position) })
			d.receipts.drained(nil)
			go func() {
				d.AwaitFirst(t.Context(), func() {})
				d.Settle()
				stopped.Store(true)
			}()
			if time.Sleep(time.Hour); counted.Load() == position || stopped.Load() != (position > 1) {
				t.Errorf("while the reader works on record %d, %d count, and the worker has stopped: %t", position, counted.Load(), stopped.Load())
			}
			working.Store(false)
			if time.Sleep(2 * lookAgainAfter); counted.Load() != position || !stopped.Load() {
				t.Errorf("after record %d, %d count, and the worker has stopped: %t", position, counted.Load(), stopped.Load())
			}
		}
	})
}

func TestARecordThatPrintsNothingIsNoSignThatTheReaderHasComeBack(t *testing.T) {
	reader, writer, err := os.Pipe()
	must(t, err)
	defer writer.Close()
	var done atomic.Uint64
	d := NewDelivery(t.Context(), RecordFormat{Raw: true}.Printer(writer), func(_ context.Context, r api.Record) { done.Store(r.Position) })
	pipe := int(writer.Fd())
	go func() {
		defer reader.Close()
		_, _ = io.ReadFull(reader, make([]byte, len("pay 2\n")))
		for unread := uint32(0); unread == 0; time.Sleep(time.Millisecond) { // it fails once the next payment waits
			unread, _, _ = stateOf(pipe, false)
		}
	}()
	page := pageOf(1, "", "pay 2", "", "", "", "", "", "", "pay 9")
	for i := range page.Records {
		page.Records[i].Void = len(page.Records[i].Payload) == 0
	}
	d.portions.records = 2
	if err := d.Apply(t.Context(), api.Lease{}, page); !errors.Is(err, syscall.EPIPE) || done.Load() >= 2 {
		t.Errorf("the reader failed at record 2, and %d count: %v", done.Load(), err)
	}
}
