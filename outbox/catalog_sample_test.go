package outbox

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"regexp"
	"testing"
)

// blankFields lists the stored fields, at any depth, that have no value.
func blankFields(v reflect.Value, path string) (blank []string) {
	switch {
	case v.IsZero():
		return []string{path}
	case v.Kind() == reflect.Slice:
		return blankFields(v.Index(0), path)
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() || field.Anonymous {
				blank = append(blank, blankFields(value, path+"."+field.Name)...)
			}
		}
	}
	return blank
}

// retired matches the fields that served the search for old IDs, which are read and dropped.
var retired = regexp.MustCompile(`"(checked_at|unscreened|tag|unused|from|inherits|lag)":\w+,|"skipped":\{.*?\},`)

// No one folder has a use for all the fields. A later release that adds one keeps this sample, and makes another.
func TestASampleCatalogHasEveryFieldAndKeepsIt(t *testing.T) {
	var c catalog
	for _, release := range []string{"v6", "v7"} {
		stored, err := os.ReadFile("../test/formats/testdata/" + release + "/outbox-catalog.json")
		if err != nil {
			t.Fatal(err)
		}
		c = catalog{}
		if err := json.Unmarshal(stored, &c); err != nil {
			t.Fatal(err)
		}
		if again, err := json.Marshal(c); err != nil || !bytes.Equal(again, retired.ReplaceAll(bytes.TrimSpace(stored), nil)) {
			t.Errorf("%s is written back as %s, %v", release, again, err)
		}
	}
	if blank := blankFields(reflect.ValueOf(c), "catalog"); len(blank) > 0 {
		t.Errorf("the last sample lacks %v", blank)
	}
}
