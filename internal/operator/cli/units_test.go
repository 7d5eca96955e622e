package cli

import (
	"math"
	"testing"
)

func TestAnAgeOfAnySizeIsShownAsItIs(t *testing.T) {
	for age, want := range map[Age]string{
		0: "0", 5400: "1h30m0s", 30 * 86400: "30d", 400 * 365 * 86400: "146000d",
		1 << 62: "4611686018427387904s", math.MaxInt64: "9223372036854775807s", 18446744074: "18446744074s",
	} {
		if got := age.String(); got != want {
			t.Errorf("%d seconds are shown as %s", int64(age), got)
		}
	}
}
