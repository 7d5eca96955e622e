package bulk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
)

// describe lists an input's writes as line:payload, and then its error.
func describe(format Format, input io.Reader) string {
	var parts []string
	for next, err := range format.items(input, seekable(input) == nil) {
		if err != nil {
			return strings.Join(append(parts, err.Error()), " | ")
		}
		if next.void {
			next.payload = []byte("(void)")
		}
		parts = append(parts, fmt.Sprintf("%d:%s", next.line, next.payload))
	}
	return strings.Join(parts, " | ")
}

func TestInputsAsPeopleSaveThem(t *testing.T) {
	const id = `"id": "019A3F5E-7C20-7000-8000-00000000000A"`
	for _, test := range []struct {
		format      Format
		input, want string
	}{
		{Lines, "é\n b \n", "1:é | 2: b "},
		{Lines, "\ufeffé\r\n\r\n \r\nb", "1:é | 4:b"},
		{Lines, "\xff\xfe\xe9\x00\r\x00\n\x00b\x00", "1:é | 2:b"},
		{Lines, "caf\xe9\n", "1:caf\xe9"},
		{Lines, "a\nb\rc\r", "1:a | line 2: " + errCarriageReturn.Error()},
		{Lines, "\ufeffa\r\n\ufeffb\r\n", "1:a | line 2: " + errLaterMark.Error()},
		{Lines, "\ufeffa\ufeffb", "line 1: " + errLaterMark.Error()},
		{Lines, "a\r\n\x1a", "1:a | line 2: " + errCtrlZ.Error()},
		{Lines, "a\n\x1ab\n", "1:a | line 2: " + errCtrlZ.Error()},
		{Lines, "\xff\xfepay 20\r\nb\x00\n\x00", "line 1: " + errMixedUTF16.Error()},
		{Lines, "a\x1a", "line 1: " + errCtrlZ.Error()},
		{Lines, "\xff\xfea\x00\n\x00pay 20\r\npay 30", "1:a | line 2: " + errMixedUTF16.Error()},
		{Lines, "\xff\xfea\x00\n\x00pay 2\n", "1:a | line 2: " + errMixedUTF16.Error()},
		{Lines, "\xff\xfea\x00\n\x00pay 2\npay 3\nb\x00\n\x00", "1:a | line 2: " + errMixedUTF16.Error()},
		{Lines, "\xff\xfepay 20\n30\nb\x00\n\x00", "line 1: " + errMixedUTF16.Error()},
		{Lines, "\xff\xfe2 caf\xc3\xa9\n\n\x00", "line 1: " + errMixedUTF16.Error()},
		{Lines, inUTF16("ਪੰਜਾਬ ₹ਪੰਜ\n“ગુજરાત”\n支付上海 ਪੰਜ\n"), "1:ਪੰਜਾਬ ₹ਪੰਜ | 2:“ગુજરાત” | 3:支付上海 ਪੰਜ"},
		{Whole, "\ufeffa\r\n\r\n", "1:\ufeffa\r\n\r\n"},
		{Whole, "", errEmpty.Error()},
		{JSONLines, "{" + id + `, "payload": "", "void": true}` + "\n{" + id + `, "void": true}`, "1:(void) | 2:(void)"},
		{JSONLines, "\ufeff{" + id + `, "text": ""}` + "\r\n\r\n{" + id + `, "payload": "aGk=", "position": 7}`, "1: | 3:hi"},
		{JSONLines, "{" + id + `, "text": "\uD83D\ude00 \ufffd \\ud800"}`, "1:😀 \ufffd \\ud800"},
	} {
		if got := describe(test.format, strings.NewReader(test.input)); got != test.want {
			t.Errorf("%s %q reads as %q, want %q", test.format, test.input, got, test.want)
		}
	}
	for input, want := range map[string]string{
		"{" + id + `, "text": "a", "void": true}`:       "a void has no",
		"{" + id + `, "txt": "a"}`:                      "line 1: want",
		"{" + id + `, "text": "a", "payload": "aGk="}`:  "line 1: want",
		"\n{" + id + `, "payload": "not base64"}`:       `line 2: the value of "payload"`,
		"{" + id + `, "text": "a", "text": "b"}`:        `duplicate object member name "text"`,
		"{" + id + `, "text": "a", "Text": "b"}`:        `duplicate object member name "Text"`,
		"{" + id + ", \"text\": \"caf\xe9\"}":           "not UTF-8",
		"{" + id + `, "text": "a\ud83db"}`:              "line 1: invalid surrogate pair",
		"{" + id + `, "text": "\\\uDE00\ud83d\ude00"}`:  "line 1: invalid surrogate pair",
		"{" + id + `, "payload": "", "trimmed": true}`:  "was trimmed",
		"[\n{" + id + `, "text": "a"}]`:                 "line 1: this is a JSON array",
		strings.Repeat("{"+id+`, "text": "a"}`+"\r", 2): "end in a carriage return alone",
		`{"id": "17", "text": "a"}`:                     `"17" is not a UUID`,
		strings.Repeat("x", maxJSONLine+1):              "line 1: over 262144 bytes",
	} {
		if got := describe(JSONLines, strings.NewReader(input)); !strings.Contains(got, want) {
			t.Errorf("%.80q gives %q, want %q", input, got, want)
		}
	}
}

func inUTF16(text string) string {
	encoded, _ := binary.Append([]byte(littleEndian), binary.LittleEndian, utf16.Encode([]rune(text)))
	return string(encoded)
}

func TestBrokenUTF16IsNotChangedSilently(t *testing.T) {
	for name, input := range map[string]string{
		"a lone surrogate":     "\xff\xfea\x00\n\x00\x3d\xd8b\x00\n\x00",
		"a cut in a character": "\xfe\xff\x00a\x00\n\x00b\x00",
	} {
		if got := describe(Lines, strings.NewReader(input)); !strings.HasPrefix(got, "1:a | line 2: this UTF-16 text has half") {
			t.Errorf("%s gives %q", name, got)
		}
	}
}

func TestWideTextIsRefusedBeforeAnyOfItIsTaken(t *testing.T) {
	for name, input := range map[string]string{
		"UTF-32LE":                       "\xff\xfe\x00\x00a\x00\x00\x00\n\x00\x00\x00",
		"UTF-32BE":                       "\x00\x00\xfe\xff\x00\x00\x00a\x00\x00\x00\n",
		"UTF-16LE with no mark":          "a\x00\n\x00",
		"UTF-16BE with no mark":          "\x00a\x00\n",
		"UTF-16LE with no mark or Latin": "\x2c\x67\n\x00",
	} {
		for _, format := range []Format{Lines, JSONLines} {
			if got := describe(format, strings.NewReader(input)); !strings.HasPrefix(got, "line ") || !strings.HasSuffix(got, errZeroByte.Error()) {
				t.Errorf("%s gives %q", name, got)
			}
		}
	}
}

func TestAPipeMayLackALineBreakOnlyWhereNothingCanBeCut(t *testing.T) {
	const object = `{"id": "` + "019a3f5e-7c20-7000-8000-00000000000a" + `", "text": "a"}`
	for _, test := range []struct {
		format      Format
		input, want string
	}{
		{Lines, "pay sh", "line 1: " + errCutShort.Error()},
		{Whole, "hello", "1:hello"},
		{Lines, "a\nb\r\n ", "1:a | 2:b"},
		{Lines, "pay cafe\npay sh", "1:pay cafe | line 2: " + errCutShort.Error()},
		{JSONLines, object + "\n" + object, "1:a | 2:a"},
	} {
		if got := describe(test.format, iotest.HalfReader(strings.NewReader(test.input))); got != test.want {
			t.Errorf("%q reads as %q, want %q", test.input, got, test.want)
		}
	}
}

func TestAFailedReadYieldsNoHalfLine(t *testing.T) {
	input := io.MultiReader(strings.NewReader("whole\nhal"), iotest.ErrReader(errors.New("bad disk")))
	if got := describe(Lines, input); got != "1:whole | bad disk" {
		t.Errorf("got %q", got)
	}
}

func TestIDsCountUpWithCarry(t *testing.T) {
	first := uuid.MustParse("019a3f5e-7c20-7000-ffff-fffffffffffe")
	for n, want := range map[uint64]api.ID{0: first, 3: uuid.MustParse("019a3f5e-7c20-7001-0000-000000000001")} {
		if got := CountFrom(first)(n); got != want {
			t.Errorf("ID %d is %s, want %s", n, got, want)
		}
	}
}
