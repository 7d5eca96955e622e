package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strconv"
	"sync"
	"time"

	"github.com/segmentio/encoding/json"
	"github.com/spf13/pflag"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint/recordjson"
)

// flushAfter is the longest that a printed line stays in the buffer.
const flushAfter = 10 * time.Millisecond

// Lines buffers output, but never for long, so that it suits both a million lines
// at once and one line an hour.
type Lines struct {
	mu     sync.Mutex
	buffer *bufio.Writer
	timer  *time.Timer // set while a flush is due
	// written counts the bytes that Write has been given.
	written int64
}

// NewLines returns Lines that write to w. The caller flushes them at the end.
func NewLines(w io.Writer) *Lines { return &Lines{buffer: bufio.NewWriterSize(w, 64<<10)} }

func (l *Lines) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.timer == nil {
		// The buffer keeps an error, and gives it to the next call.
		l.timer = time.AfterFunc(flushAfter, func() { l.Flush() })
	}
	l.written += int64(len(p))
	if len(p) > l.buffer.Available() { // so that no line is split between two writes
		_ = l.buffer.Flush()
	}
	return l.buffer.Write(p)
}

// Flush writes out what is buffered.
func (l *Lines) Flush() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.timer != nil {
		l.timer.Stop()
		l.timer = nil
	}
	return l.buffer.Flush()
}

// RecordFormat is the flags that say how records are printed.
type RecordFormat struct {
	JSON bool
	Raw  bool
	Time bool
}

// Flags declares the flags.
func (f *RecordFormat) Flags(flags *pflag.FlagSet) {
	flags.BoolVar(&f.JSON, "json", false, "print each record as a line of JSON, with its bytes in base64")
	flags.BoolVar(&f.Time, "time", true, "print each record's time after its position; --time=false leaves it out")
	flags.BoolVar(&f.Raw, "raw", false, "print each payload and a line break, byte for byte unless to a terminal")
}

// RecordPrinter prints records, one a line.
type RecordPrinter struct {
	*Lines
	output  *output // or nil
	format  RecordFormat
	escape  bool
	line    []byte
	encoder recordjson.Encoder
}

// Printer returns a printer to w. The caller flushes it at the end.
func (f RecordFormat) Printer(w io.Writer) *RecordPrinter {
	p := &RecordPrinter{output: outputOf(w), format: f, escape: !f.Raw || IsTerminal(w)}
	if p.output != nil {
		w = p.output
	}
	p.Lines = NewLines(w)
	return p
}

// PrintUntil is a Print that fails once ctx has ended, so that a signal need not wait for the rest of a page.
func (p *RecordPrinter) PrintUntil(ctx context.Context) func(*api.Record) error {
	return func(r *api.Record) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return p.Print(r)
	}
}

// Print prints one record.
func (p *RecordPrinter) Print(r *api.Record) error {
	if p.format.JSON {
		return p.printJSON(r)
	}
	if p.format.Raw && r.Void { // an empty line would pass for an empty payload
		return nil
	}
	if p.format.Raw && r.Trimmed {
		return WithCode(ExitNotFound, fmt.Errorf("the write committed at position %d, but its payload has been trimmed", r.Position))
	}
	p.line = p.appendText(p.line[:0], r)
	_, err := p.Write(p.line)
	return err
}

func (p *RecordPrinter) appendText(line []byte, r *api.Record) []byte {
	if !p.format.Raw {
		line = append(strconv.AppendUint(line, r.Position, 10), '\t')
		if p.format.Time && r.Time.IsZero() {
			line = append(line, "-\t"...)
		} else if p.format.Time {
			line = append(r.Time.AppendRFC3339(line), '\t')
		}
		line = append(appendPrintable(line, []byte(r.Gateway)), '\t')
		line = append(api.AppendID(line, &r.ID), '\t')
		if r.Void {
			line = append(line, "(void)"...)
		} else if r.Trimmed {
			line = append(line, "(trimmed)"...)
		}
	}
	if p.escape {
		line = appendPrintable(line, r.Payload)
	} else {
		line = append(line, r.Payload...)
	}
	return append(line, '\n')
}

func (p *RecordPrinter) printJSON(r *api.Record) error {
	if r.Payload == nil || r.Signature == nil || r.Cursor.IsZero() { // these print otherwise than the API sends them
		// The record is embedded by value: behind a pointer, this encoder gets omitempty wrong. It ignores omitzero.
		var place *api.BundlePlace
		if r.Bundle.Count > 0 {
			place = new(r.Bundle)
		}
		line, err := json.Marshal(&struct {
			api.Record
			Bundle *api.BundlePlace `json:"bundle,omitempty"`
			Epoch  uint64           `json:"epoch"`
		}{*r, place, r.Epoch})
		if err == nil {
			_, err = p.Write(append(line, '\n'))
		}
		return err
	}
	line := p.encoder.Append(p.line[:0], r)
	line = append(line[:len(line)-len("}")], `,"epoch":`...)
	p.line = append(strconv.AppendUint(line, r.Epoch, 10), "}\n"...)
	_, err := p.Write(p.line)
	return err
}
