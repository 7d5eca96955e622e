package cli

import (
	"fmt"
	"strings"

	"github.com/weirlog/weir/api"
)

// DescribeBound puts a bound into words.
func DescribeBound(b api.Bound) string {
	return fmt.Sprintf("at most %s and %s accepted and not yet committed", Count(b.MaxBacklog, "write"), Bytes(b.MaxBacklogBytes))
}

// DescribeRetention puts into words the retention of a log that starts at first.
func DescribeRetention(r api.Retention, first uint64) string {
	var limits []string
	if r.MaxBytes > 0 {
		limits = append(limits, Bytes(r.MaxBytes))
	}
	if age := Age(r.MaxSeconds); age > 0 {
		limits = append(limits, age.String())
	}
	text := "every record is kept"
	if len(limits) > 0 {
		text = "records beyond " + strings.Join(limits, " or ") + " are trimmed"
	} else if first > 1 {
		text = fmt.Sprintf("records before position %d have been trimmed, and later ones are kept", first)
	}
	switch {
	case r.OnlyBackedUp == nil:
	case *r.OnlyBackedUp:
		text += "; no trim passes the last backup"
	default:
		text += "; trims do not wait for a backup"
	}
	switch remember := r.RememberIDSeconds; {
	case len(limits) == 0 && first <= 1 && (remember == nil || *remember == 0):
	case remember == nil || *remember == api.Forever:
		text += "; IDs are remembered for ever"
	case *remember == 0:
		text += "; IDs are forgotten with their records"
	default:
		text += "; IDs are remembered for " + new(Age(*remember)).String() + " after their records"
	}
	return text
}
