package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint/recordjson"
)

const maxRecordBytes = 2 * api.MaxPayloadBytes

func (t *httpTransport) Tail(ctx context.Context, query Query, deliver func(api.Page, uint64) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, epoch, err := t.OutsideLimit().Open(ctx, query.target(api.PathTail), nil)
	if err != nil {
		return err
	}
	defer body.Close()
	ahead, stop := newReadAhead(body)
	defer func() {
		cancel()
		stop()
	}()
	arrived := bufio.NewScanner(ahead)
	arrived.Buffer(make([]byte, 64<<10), maxRecordBytes)
	arrived.Split(wholeLines)
	pages := linePages{filter: query.Filter, deliver: func(page api.Page) error { return deliver(page, epoch) }}
	for more := true; more && arrived.Scan(); {
		if more, err = pages.add(arrived.Bytes()); err != nil {
			return err
		}
	}
	return fmt.Errorf("%s: the tail ended: %w", t.URL, cmp.Or(arrived.Err(), io.EOF))
}

// wholeLines is a bufio.SplitFunc for all the lines that have arrived.
func wholeLines(data []byte, atEOF bool) (int, []byte, error) {
	if bytes.IndexByte(data, '\n') < 0 { // far quicker than LastIndexByte, in a long line
		return bufio.ScanLines(data, atEOF)
	}
	end := bytes.LastIndexByte(data, '\n')
	return end + 1, data[:end], nil
}

// linePages makes pages of a tail's lines, since a page costs more to deliver than a record to decode.
type linePages struct {
	filter   api.Filter
	deliver  func(api.Page) error
	decoder  recordjson.Decoder
	gathered []api.Record
	last     uint64 // the newest position that a record's line has told of
}

// add reports whether the stream may go on. Its error is deliver's.
func (p *linePages) add(lines []byte) (more bool, err error) {
	for line := range bytes.SplitSeq(lines, []byte("\n")) {
		if line = bytes.TrimSuffix(line, []byte("\r")); len(line) == 0 {
			continue
		}
		if record, bad := p.decoder.Record(line); bad == nil && record.Position != 0 {
			if !p.continuesWith(&record) {
				err = p.flush()
			}
			p.last, record.Last = max(p.last, record.Last, record.Position), 0
			if p.gathered = append(p.gathered, record); len(p.gathered) == api.MaxPageRecords {
				err = p.send(api.Page{Cursor: record.Cursor, Last: p.last})
			}
		} else if progress, bad := p.decoder.Page(line); bad != nil || progress.Next == 0 {
			// The stream was cut, or ends in an error that a new request will repeat.
			return false, p.flush()
		} else if err = p.flush(); err == nil {
			err = p.send(progress)
		}
		if err != nil {
			return false, err
		}
	}
	return true, p.flush()
}

// continuesWith holds if the record can share a page, which has one cursor and is checked as a whole, with those gathered.
func (p *linePages) continuesWith(next *api.Record) bool {
	if len(p.gathered) == 0 {
		return true
	}
	last := &p.gathered[len(p.gathered)-1]
	return next.Cursor.At(last.Cursor.Position) == last.Cursor && next.Position == last.Position+1
}

// flush sends what is gathered. But a filtered page waits for its line of progress, which has its counts.
func (p *linePages) flush() error {
	if len(p.gathered) == 0 || !p.filter.IsZero() {
		return nil
	}
	return p.send(api.Page{Cursor: p.gathered[len(p.gathered)-1].Cursor, Last: p.last})
}

func (p *linePages) send(page api.Page) error {
	page.Records, p.gathered = slices.Clone(p.gathered), slices.Delete(p.gathered, 0, len(p.gathered))
	return p.deliver(page)
}
