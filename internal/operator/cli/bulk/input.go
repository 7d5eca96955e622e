package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/weirlog/weir/api"
)

// Format is how an input divides into writes. It is a flag.
type Format string

// The formats.
const (
	Lines     Format = "lines" // each line that is not blank is a payload
	JSONLines Format = "jsonl" // each is an object with an id, and a text, a payload or a void
	Whole     Format = "whole" // the input is one payload, byte for byte
	Void      Format = "void"  // there is no input, and the one write is a void
)

func (f Format) hasLines() bool { return f == Lines || f == JSONLines }

// Set checks and stores a format's name.
func (f *Format) Set(name string) error {
	switch *f = Format(name); *f {
	case Lines, JSONLines, Whole:
		return nil
	}
	return errors.New("want lines, jsonl or whole")
}

func (f *Format) String() string { return string(*f) }

// Type names the value in the help.
func (*Format) Type() string { return "format" }

// maxJSONLine holds the largest payload with every byte escaped.
const maxJSONLine = 7 * api.MaxPayloadBytes

var (
	errTooLarge       = fmt.Errorf("over %d bytes, the most that a payload holds", api.MaxPayloadBytes)
	errEmpty          = errors.New("it is empty, as when the program that makes it has failed; for a record with no payload, use --format jsonl")
	errBrokenUTF16    = errors.New("this UTF-16 text has half of a character, or the U+FFFD that stands for one; mend it, or save the file as UTF-8")
	errCarriageReturn = errors.New("a carriage return here could end a line or be part of one; " +
		"save the file with LF or CRLF line ends, or keep it in a payload with --format jsonl or whole")
	errZeroByte = errors.New("a zero byte, which UTF-32 has, and UTF-16 with no byte-order mark; " +
		"save the text as UTF-8, or keep the byte in a payload with --format jsonl or whole")
	errLaterMark = errors.New("a byte-order mark after the start, as where files were joined; " +
		"remove it, or keep it in a payload with --format jsonl or whole")
	errCtrlZ      = errors.New("a Ctrl-Z, which `copy` adds on Windows; join the files with `copy /b`, or keep the byte in a payload with --format jsonl or whole")
	errMixedUTF16 = errors.New("this looks like plain text that was appended to UTF-16; " +
		"save the whole file as UTF-8, or if the line is right, end it with a line break")
	errCutShort = errors.New("the pipe ended in the middle of this line, as it does when its writer dies, so the line was not written; " +
		"if it is whole, end it with a line break, or name its file with --file")
	errWholePipe = errors.New("a pipe ends in the same way when its writer dies, so this could be half of the payload; " +
		"give it as TEXT, or save it and name the file with --file once the program that makes it has succeeded")
)

// item is one write of the input.
type item struct {
	line    int
	id      api.ID // zero unless the input names it
	payload []byte
	void    bool
}

// items yields an input's writes, and ends with an error at the first bad one. A file
// may lack its last line break, but a pipe may not.
func (f Format) items(r io.Reader, pipe bool) iter.Seq2[item, error] {
	return func(yield func(item, error) bool) {
		if f == Void {
			yield(item{line: 1, void: true}, nil)
			return
		}
		if f == Whole {
			payload, err := ReadWhole(r)
			yield(item{line: 1, payload: payload}, err)
			return
		}
		raw := bufio.NewReaderSize(r, 1<<20)
		mark, err := peekBOM(raw)
		if err != nil && !errors.Is(err, io.EOF) {
			yield(item{}, err)
			return
		}
		text, isUTF16 := io.Reader(raw), len(mark) == 2
		if mark != "" {
			text = transform.NewReader(raw, unicode.BOMOverride(transform.Nop))
		}
		lines := bufio.NewScanner(withoutZeros(text))
		lines.Buffer(make([]byte, 64<<10), maxJSONLine)
		number, unended := 1, false
		lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
			n, line, err := bufio.ScanLines(data, atEOF)
			unended = n > 0 && data[n-1] != '\n'
			return n, line, err
		})
		for ; lines.Scan() && lines.Err() == nil; number++ { // a failed read leaves half a line
			if len(bytes.TrimSpace(lines.Bytes())) == 0 {
				continue
			}
			next, err := f.parse(lines.Bytes())
			if isUTF16 && bytes.ContainsRune(lines.Bytes(), utf8.RuneError) { // the decoder's stand-in for bad input
				err = errBrokenUTF16
			} else if pipe && unended && f == Lines { // half of a JSON object does not parse
				err = errCutShort
			} else if mark == littleEndian && looksAppended(lines.Bytes(), unended) {
				err = errMixedUTF16
			}
			if err != nil {
				yield(item{}, fmt.Errorf("line %d: %w", number, err))
				return
			}
			if next.line = number; !yield(next, nil) {
				return
			}
		}
		if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
			yield(item{}, fmt.Errorf("line %d: %w", number, errTooLarge))
		} else if err != nil {
			yield(item{}, err)
		}
	}
}

// littleEndian is the mark of UTF-16 as Windows saves it.
const littleEndian = "\xff\xfe"

// looksAppended reports whether a line of such text has what the end of a plain line decodes to. A bare LF gives
// a Gurmukhi or Gujarati letter, so it counts only at the file's end, or behind four bytes that could be plain text.
func looksAppended(line []byte, unended bool) bool {
	isText := func(b rune) bool { return b >= ' ' && b <= 0xff || b == '\t' }
	var last rune
	plainBytes := 0
	for _, last = range string(line) {
		first, second := last&0xff, last>>8
		if second == '\n' && (first == '\r' || plainBytes >= 4) {
			return true
		}
		if plainBytes += 2; !isText(second) || !isText(first) && first != '\n' {
			plainBytes = 0
		}
	}
	return unended && last>>8 == '\n'
}

// peekBOM returns the byte-order mark with which the input begins, or "". It waits for no byte
// that it does not need, as the decoder would: a pipe's writer may be waiting for its first result.
func peekBOM(r *bufio.Reader) (string, error) {
	marks := []string{"\xef\xbb\xbf", littleEndian, "\xfe\xff"}
	for n := 1; ; n++ {
		head, err := r.Peek(n)
		if err != nil || !slices.ContainsFunc(marks, func(mark string) bool { return strings.HasPrefix(mark, string(head)) }) {
			return "", err
		}
		if slices.Contains(marks, string(head)) {
			return string(head), nil
		}
	}
}

// withoutZeros fails the whole of a read that brings a zero byte. Text in wide characters
// can have what looks like a line before its first zero.
func withoutZeros(r io.Reader) io.Reader {
	line := 1
	return readerFunc(func(p []byte) (int, error) {
		n, err := r.Read(p)
		before, _, found := bytes.Cut(p[:n], []byte{0})
		if line += bytes.Count(before, []byte("\n")); found {
			return 0, fmt.Errorf("line %d: %w", line, errZeroByte)
		}
		return n, err
	})
}

// ReadWhole reads one payload.
func ReadWhole(r io.Reader) ([]byte, error) {
	payload, err := io.ReadAll(io.LimitReader(r, api.MaxPayloadBytes+1))
	if len(payload) > api.MaxPayloadBytes {
		return nil, errTooLarge
	}
	if len(payload) == 0 && err == nil {
		return nil, errEmpty
	}
	return payload, err
}

func (f Format) parse(line []byte) (next item, err error) {
	if f == JSONLines {
		if next, err = parseJSON(line); err != nil && bytes.IndexByte(line, '\r') >= 0 {
			err = errors.New("its lines end in a carriage return alone; save the file with LF or CRLF line ends")
		}
	} else if next.payload = bytes.Clone(line); bytes.IndexByte(line, '\r') >= 0 {
		err = errCarriageReturn
	} else if bytes.ContainsRune(line, '\ufeff') {
		err = errLaterMark
	} else if bytes.IndexByte(line, '\x1a') >= 0 {
		err = errCtrlZ
	}
	if len(next.payload) > api.MaxPayloadBytes {
		return item{}, errTooLarge
	}
	return next, err
}

// parseJSON ignores other fields, so that it reads what `weir read --json` prints.
func parseJSON(line []byte) (item, error) {
	const shape = `want {"id": UUID, "text": "..."} or {"id": UUID, "payload": BASE64}`
	var fields struct {
		ID      string
		Text    *string
		Payload *[]byte
		Void    bool
		Trimmed bool
	}
	if !utf8.Valid(line) {
		return item{}, errors.New("not UTF-8; save the file as UTF-8")
	}
	if bytes.HasPrefix(bytes.TrimSpace(line), []byte("[")) {
		return item{}, errors.New("this is a JSON array; put one object on each line, as `jq -c '.[]'` does")
	}
	err := json.Unmarshal(line, &fields, json.MatchCaseInsensitiveNames(true))
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return item{}, fmt.Errorf("%s; %s", strings.TrimPrefix(syntax.Error(), "jsontext: "), shape)
	} else if wrong, ok := errors.AsType[*json.SemanticError](err); ok && wrong.JSONPointer != "" {
		return item{}, fmt.Errorf("the value of %.40q does not fit; %s", wrong.JSONPointer.LastToken(), shape)
	} else if err != nil {
		return item{}, errors.New(shape)
	}
	if fields.Void {
		if fields.Text != nil && *fields.Text != "" || fields.Payload != nil && len(*fields.Payload) > 0 {
			return item{}, errors.New("a void has no text or payload")
		}
		id, err := ParseID(fields.ID)
		return item{id: id, void: true}, err
	}
	if fields.Trimmed {
		return item{}, errors.New("this record was trimmed, so the line lacks its payload")
	}
	if fields.ID == "" || (fields.Text == nil) == (fields.Payload == nil) {
		return item{}, errors.New(shape)
	}
	id, err := ParseID(fields.ID)
	if fields.Text != nil {
		return item{id: id, payload: []byte(*fields.Text)}, err
	}
	return item{id: id, payload: *fields.Payload}, err
}

// ParseID reads a write's ID as a person might type it.
func ParseID(text string) (api.ID, error) {
	id, err := uuid.Parse(strings.TrimSpace(text))
	if err != nil || id == (api.ID{}) {
		return api.ID{}, fmt.Errorf("the ID %.60q is not a UUID, or is all zeros", text)
	}
	return id, nil
}
