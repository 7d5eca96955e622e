package api

import (
	"encoding/hex"
	"math"
	"strings"
	"testing"
	"time"
)

func TestOutboxHeader(t *testing.T) {
	good := OutboxReport{Given: true, Waiting: 120, OldestMS: 3400}
	for text, want := range map[string]OutboxReport{
		string(NewOutboxReport(120, 3400*time.Millisecond).AppendHeader(nil)): good,
		string(NewOutboxReport(-1, -time.Hour).AppendHeader(nil)):             {Given: true},

		"oldest_ms=3400,waiting = 120 , later=x": good,
		"waiting=99999999999999999999999":        {Given: true, Waiting: math.MaxUint32},
		"waiting=1, spelling=2":                  {Given: true, Waiting: 1, Spelling: CapitalUUIDs.Stated()},
		"waiting=-1":                             {},
		"waiting=":                               {},
		"waiting=1, oldest_ms=3.4":               {},
		"oldest_ms=1":                            {},
		"120":                                    {},
	} {
		if got, problem := ParseOutboxHeader([]byte(text)); got != want || (problem == "") != want.Given {
			t.Errorf("%q gives %+v and the problem %q", text, got, problem)
		}
	}
}

// The TypeScript client's test has the same bytes.
func TestACheckInSignsTheBytesThatTheManualGives(t *testing.T) {
	request := CheckIn{Gateway: "shop", Waiting: 300, OldestMS: 16, TimeUS: 1_893_456_000_000_000}
	want := "weir-check-in-v1\x00" + strings.Repeat("\x00", 16) + "\x04shop"
	numbers, found := strings.CutPrefix(string(request.Signed(LogID{})), want)
	if !found || hex.EncodeToString([]byte(numbers)) != "0000012c00000010000000000006ba1694472000" {
		t.Errorf("it signs %q", request.Signed(LogID{}))
	}
}
