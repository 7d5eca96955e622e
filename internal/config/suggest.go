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
	best, bestDistance := "", min(len(key)/3+2, 4)
	for _, name := range names {
		if d := levenshtein.ComputeDistance(strings.ToLower(key), name); d < bestDistance {
			best, bestDistance = name, d
		}
	}
	if best != "" {
		return fmt.Sprintf("did you mean %q?", best)
	}
	return "the keys here are " + strings.Join(names, ", ")
}
