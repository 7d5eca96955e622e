package outboxhttp

import (
	"testing"
	"time"
)

func TestAUserWhoKeepsCallingIsCheckedAgain(t *testing.T) {
	var a admissions
	began := time.Unix(1e9, 0)
	for _, step := range []struct {
		after        time.Duration
		member, want bool
	}{
		{0, true, true},
		{admissionLasts - 1, false, true},
		{admissionLasts, false, false},
		{admissionLasts + 1, false, false},
		{admissionLasts + 2, true, true},
	} {
		if got := a.admit(began.Add(step.after), 1000, func(int) bool { return step.member }); got != step.want {
			t.Errorf("%+v: got %t", step, got)
		}
	}
}
