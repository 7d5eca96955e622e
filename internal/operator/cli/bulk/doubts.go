package bulk

import (
	"bytes"
	"fmt"
	"unicode/utf8"
)

// doubt says what an editor seems to have made of a line. Payloads are opaque, so the line may still be meant.
func doubt(line []byte) string {
	switch {
	case bytes.HasPrefix(line, []byte(`{\rtf`)):
		return "begins a file of rich text, whose markup is written too; save it as plain text"
	case len(bytes.Trim(line, ",;\t ")) == 0:
		return "has only separators, like a row that was cleared in a spreadsheet, and is written as it is"
	case !utf8.Valid(line):
		return "is not UTF-8, and is written byte for byte; if it is text, save the file as UTF-8"
	}
	return ""
}

// remarkOn warns of the first doubtful line.
func (j *Job) remarkOn(next item) {
	if j.Format != Lines || j.doubted {
		return
	}
	if text := doubt(next.payload); text != "" {
		j.doubted = true
		fmt.Fprintf(j.Remarks, "warning: %s: line %d %s\n", j.InputName, next.line, text)
	}
}
