package outbox

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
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

// No one folder has a use for all the fields. A later release that adds one keeps this sample, and makes another.
func TestASampleCatalogHasEveryFieldAndKeepsIt(t *testing.T) {
	stored, err := os.ReadFile("../test/formats/testdata/v6/outbox-catalog.json")
	if err != nil {
		t.Fatal(err)
	}
	var c catalog
	if err := json.Unmarshal(stored, &c); err != nil {
		t.Fatal(err)
	}
	if blank := blankFields(reflect.ValueOf(c), "catalog"); len(blank) > 0 {
		t.Errorf("the sample lacks %v", blank)
	}
	if again, err := json.Marshal(c); err != nil || !bytes.Equal(again, bytes.TrimSpace(stored)) {
		t.Errorf("it is written back as %s, %v", again, err)
	}
}
