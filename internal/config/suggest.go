package config

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
)

// suggest guesses what was meant by a key that is not among fields.
func suggest(key string, fields map[string]reflect.Type) string {
	names := slices.Sorted(maps.Keys(fields))
	for _, name := range names {
		if t := fields[name]; t.Kind() == reflect.Struct && fieldsOf(t)[key] != nil {
			return fmt.Sprintf("should it be indented under %q?", name)
		}
	}
	if meant, ok := Closest(key, names); ok {
		return fmt.Sprintf("did you mean %q?", meant)
	}
	return "the keys here are " + strings.Join(names, ", ")
}

// Closest returns the name that typed is most likely a misspelling of, if any.
func Closest(typed string, names []string) (best string, ok bool) {
	bestDistance := min(len(typed)/3+2, 4)
	for _, name := range names {
		if d := levenshtein.ComputeDistance(strings.ToLower(typed), name); d < bestDistance {
			best, bestDistance = name, d
		}
	}
	return best, best != ""
}
