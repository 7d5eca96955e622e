package api

import (
	"encoding/json"
	"net/url"
	"testing"
)

func TestFiltersAreReadAsPeopleWriteThem(t *testing.T) {
	for text, want := range map[string]string{
		"2030-01-31":                  "2030-01-31T00:00:00Z",
		"2030-01-31T17:00:00":         "2030-01-31T17:00:00Z",
		"2030-01-31 17:00:00.25":      "2030-01-31T17:00:00.25Z",
		"2030-01-31T17:00:00+01:00":   "2030-01-31T16:00:00Z",
		"2030-01-31 17:00:00-05:00":   "2030-01-31T22:00:00Z",
		"2030-01-31T17:00:00.000001Z": "2030-01-31T17:00:00.000001Z",
	} {
		if f, failure := ParseFilter(url.Values{"since": {text}}.Get); failure != nil || FormatTime(f.Since) != want {
			t.Errorf("%q gave %v and %v", text, f.Since, failure)
		}
	}
	for query, field := range map[string]string{
		"since=31/01/2030": "since", "created_since=2030-02-30": "created_since", "until=0001-01-01": "until",
		"since=2030-01-31&until=2030-01-31": "until", "created_since=2030-01-31&created_until=2030-01-01": "created_until",
		"gateway=shop+17": "gateway", "undated=include": "undated", "since=2030-01-31&undated=yes": "undated",
	} {
		values, _ := url.ParseQuery(query)
		if _, failure := ParseFilter(values.Get); failure == nil || failure.Field != field {
			t.Errorf("%q gave %v", query, failure)
		}
	}
}

func TestATimeHasThreeDecimalsOrIsNull(t *testing.T) {
	for ms, want := range map[int64]string{0: `null`, 1_896_000_000_000: `"2030-01-30T10:40:00.000Z"`, 1_896_000_000_907: `"2030-01-30T10:40:00.907Z"`} {
		var back Time
		text, _ := json.Marshal(TimeOf(ms))
		if err := json.Unmarshal(text, &back); err != nil || string(text) != want || back.Milliseconds() != ms {
			t.Errorf("%d gave %s, and then %v and %v", ms, text, back, err)
		}
	}
}
