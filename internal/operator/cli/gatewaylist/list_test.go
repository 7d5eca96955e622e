package gatewaylist

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// withKeys fills in two keys, whose bytes are all "a" and all "b".
var withKeys = strings.NewReplacer(
	"KEY_A", "YWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWE=",
	"KEY_B", "YmJiYmJiYmJiYmJiYmJiYmJiYmJiYmJiYmJiYmJiYmI=",
	"HEX_B", strings.Repeat("62", 32),
).Replace

func TestFilesAsSpreadsheetsSaveThem(t *testing.T) {
	const clean = "name,public_key,weight\nann,KEY_A,\nbob,KEY_B,2.5\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(withKeys(strings.ReplaceAll(clean, ",", "\t")))
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"clean":            clean,
		"Excel":            "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n") + ",,\r\n",
		"Macintosh":        strings.ReplaceAll(clean, "\n", "\r"),
		"Unicode text":     utf16,
		"German":           "sep=;\nName;Public Key;Weight\nann;KEY_A;1\nbob;KEY_B;2,5\n",
		"titled and moved": "\"Merchants, 2027\"\n\n,Weight,notes,Gateway,PUBLIC-KEY\n,1,\"a, b\", ann ,KEY_A\n\n,2.50,,\"bob\",HEX_B",
		"a repeated row":   clean + "ann,KEY_A,1\n",
	} {
		list, err := Read(strings.NewReader(withKeys(text)))
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		var got string
		for _, row := range list.Rows {
			got += fmt.Sprintf("%s %.3s %v;", row.Name, row.PublicKey, row.Weight)
		}
		if got != "ann aaa 1;bob bbb 2.5;" {
			t.Errorf("%s reads as %s", name, got)
		}
	}
}

func TestBadFilesNameTheLineAndTheCause(t *testing.T) {
	const header = "name,public_key,weight\n"
	for text, want := range map[string]string{
		"n\x00a\x00m\x00e\x00":                        "save it as UTF-8",
		"ann,KEY_A\n":                                 "no header row",
		"Merchant ID,Public Key\nann,KEY_A\n":         `line 1: the header has no column "name"; if it is one of ["Merchant ID"]`,
		"Gateway\n\nName;Key\nann;KEY_A\n":            `line 3: the header has no column "public_key"`,
		header:                                        "no gateways",
		"Shops\nann,KEY_A\n" + header + "zoe,KEY_B\n": "line 2: this gateway stands above the header",
		"name,public_key,weight,\nann,KEY_A,1,500\n":  "line 2: 4 cells under 3 headings",
		"name,gateway,public_key\n":                   `line 1: the column "gateway" repeats`,
		header + "ann smith,KEY_A\n":                  `line 2: the name "ann smith"`,
		header + "\nann,KEY\n":                        "line 3: the public key",
		header + "ann,KEY_A,\"1,500\"\n":              "line 2: the weight 1,500 could be",
		header + "ann,KEY_A,2,5\n":                    "line 2: 4 cells under 3 headings",
		header + "ann,KEY_A,NaN\n":                    "not a plain number",
		header + "ann,KEY_A,0\n":                      "must be from 0.001",
		header + "ann,KEY_A\nann,KEY_B\n":             "line 3: ann is also on line 2",
		header + "\"ann,KEY_A\nbob,KEY_B\n":           "line 2",
		header + strings.Repeat("ann,\n", 25):         "and 15 more bad rows",
	} {
		if _, err := Read(strings.NewReader(withKeys(text))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

// A list that confirms the keys must be whole, and a log takes any number of gateways.
func TestAListHasNoLimitOnItsRows(t *testing.T) {
	const rows = 1_000_001
	text, key := []byte("name,public_key\n"), withKeys("KEY_A")
	for i := range rows {
		text = fmt.Appendf(text, "m%d,%s\n", i, key)
	}
	if list, err := Read(bytes.NewReader(text)); err != nil || len(list.Rows) != rows {
		t.Fatalf("the list was not read whole: %v", err)
	}
}
