package cli

import (
	"strings"
	"testing"
)

func TestNothingPrintableCanSteerATerminal(t *testing.T) {
	for text, want := range map[string]string{
		`café "日本" \ 🙂 �`:    `café "日本" \ 🙂 �`,
		"\x1b]0;title\a":     `\x1b]0;title\a`,
		"a\r\nb\tc\x00\x7f":  `a\r\nb\tc\x00\x7f`,
		"\u009b2J\x9b2J":     `\u009b2J\x9b2J`,
		"pay \u202e05\u2028": `pay \u202e05\u2028`,
	} {
		if got := Printable(text); got != want {
			t.Errorf("%q became %q, want %q", text, got, want)
		}
	}
	if got := printableLines("a\n\tb\rc"); got != "a\n\tb\\rc" {
		t.Errorf("got %q", got)
	}
}

func TestAControlCharacterIsFoundAnywhereInLongText(t *testing.T) {
	for at := range 400 {
		before, after := strings.Repeat("~", at), strings.Repeat(" ", 400-at)
		for raw, escaped := range map[string]string{"\x1f": `\x1f`, "\x7f": `\x7f`, "\x9b": `\x9b`} {
			if got := Printable(before + raw + after); got != before+escaped+after {
				t.Fatalf("%q at byte %d gives %q", raw, at, got)
			}
		}
	}
}
