package payload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/weirlog/weir/api"
)

// maxFileBytes bounds a file of payloads, which is held in memory.
const maxFileBytes = 1 << 30

// Lines is a file's lines, which a group's writes take in turn.
type Lines struct {
	lines       [][]byte
	total, most int
}

// ReadLines reads a file of one payload a line, and passes over empty lines.
func ReadLines(path string) (*Lines, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("the file is over the limit of %d bytes", maxFileBytes)
	}
	if bytes.IndexByte(text, 0) >= 0 {
		return nil, errors.New("the file has a zero byte, as UTF-32 has, and UTF-16 with no byte-order mark; save it as UTF-8")
	}
	l, number := &Lines{}, 0
	for line := range bytes.Lines(text) {
		number++
		line = bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
		if len(line) > api.MaxPayloadBytes {
			return nil, fmt.Errorf("its line %d has %d bytes, and a payload has at most %d", number, len(line), api.MaxPayloadBytes)
		}
		if len(line) > 0 {
			l.lines, l.total, l.most = append(l.lines, line), l.total+len(line), max(l.most, len(line))
		}
	}
	if len(l.lines) == 0 {
		return nil, errors.New("the file holds no payloads")
	}
	return l, nil
}

// Append implements Source.
func (l *Lines) Append(dst []byte, w Write) []byte {
	return append(dst, l.lines[int(w.Turn)%len(l.lines)]...)
}

// Sizes implements Source.
func (l *Lines) Sizes() (mean float64, most int) {
	return float64(l.total) / float64(len(l.lines)), l.most
}
