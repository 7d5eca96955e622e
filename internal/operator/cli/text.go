package cli

import (
	"encoding/json"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/segmentio/asm/ascii"
	"golang.org/x/term"
)

// appendPrintable appends text with whatever a terminal might act on, or hide,
// written as an escape: control characters, direction marks and bytes that are
// not UTF-8.
func appendPrintable(dst, text []byte) []byte {
	for len(text) > 0 {
		if plain := plainPrefix(text); plain > 0 {
			dst, text = append(dst, text[:plain]...), text[plain:]
			continue
		}
		r, size := utf8.DecodeRune(text)
		if strconv.IsGraphic(r) && (r != utf8.RuneError || size > 1) {
			dst = append(dst, text[:size]...)
		} else {
			quoted := strconv.Quote(string(text[:size]))
			dst = append(dst, quoted[1:len(quoted)-1]...)
		}
		text = text[size:]
	}
	return dst
}

// plainPrefix counts the printable ASCII at the start of text. Payloads are
// long and mostly that, so it goes by blocks first.
func plainPrefix(text []byte) (n int) {
	const block = 128
	for len(text)-n >= block && ascii.ValidPrint(text[n:n+block]) {
		n += block
	}
	if len(text)-n < block && ascii.ValidPrint(text[n:]) {
		return len(text)
	}
	for n < len(text) && ascii.ValidPrintByte(text[n]) {
		n++
	}
	return n
}

// Printable is appendPrintable for a string.
func Printable(text string) string { return string(appendPrintable(nil, []byte(text))) }

// printableLines is Printable, but keeps line breaks and tabs.
func printableLines(text string) string {
	var out []byte
	for {
		end := strings.IndexAny(text, "\n\t")
		if end < 0 {
			return string(appendPrintable(out, []byte(text)))
		}
		out = append(appendPrintable(out, []byte(text[:end])), text[end])
		text = text[end+1:]
	}
}

// IsTerminal reports whether a reader or writer is a terminal.
func IsTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// PrintJSON writes a value as one line.
func PrintJSON(w io.Writer, value any) error { return json.NewEncoder(w).Encode(value) }

// NewTable aligns tab-separated columns once it is flushed.
func NewTable(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

// Number groups digits: 35,000.
func Number[N int | int64 | uint64 | float64](n N) string {
	return humanize.Comma(int64(float64(n) + 0.5))
}

// Count is a Number with its noun: 1 write, 2 writes.
func Count[N int | int64 | uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return Number(n) + " " + noun
}

// Bytes gives a size in binary units: 128 MiB.
func Bytes[N int64 | float64](n N) string { return humanize.IBytes(uint64(max(n, 0))) }
