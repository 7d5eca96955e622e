package config

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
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
		if d := editDistance(strings.ToLower(key), name); d < bestDistance {
			best, bestDistance = name, d
		}
	}
	if best != "" {
		return fmt.Sprintf("did you mean %q?", best)
	}
	return "the keys here are " + strings.Join(names, ", ")
}

// editDistance is the fewest insertions, deletions and changes that turn a into b.
func editDistance(a, b string) int {
	row := make([]int, len(b)+1)
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		diagonal := row[0]
		row[0] = i + 1
		for j := range len(b) {
			change := diagonal
			if a[i] != b[j] {
				change++
			}
			diagonal = row[j+1]
			row[j+1] = min(change, row[j]+1, diagonal+1)
		}
	}
	return row[len(b)]
}
