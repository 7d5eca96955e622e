package outboxhttp

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAUserWhoKeepsCallingIsCheckedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a admissions
		began := time.Now()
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
			time.Sleep(time.Until(began.Add(step.after)))
			if got := a.admit(1000, func(int) bool { return step.member }); got != step.want {
				t.Errorf("%+v: got %t", step, got)
			}
		}
	})
}

func TestOneSlowCheckAdmitsAllOfAUsersConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a admissions
		var checks atomic.Int32
		slow := func(int) bool { checks.Add(1); time.Sleep(2 * admissionLasts); return true }
		var callers sync.WaitGroup
		for range 200 {
			callers.Go(func() { a.admit(1000, slow) })
		}
		if callers.Wait(); !a.admit(1000, slow) || checks.Load() != 1 {
			t.Errorf("it made %d checks", checks.Load())
		}
	})
}
