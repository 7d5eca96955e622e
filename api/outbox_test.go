package api

import (
	"math"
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
