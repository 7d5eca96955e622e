package serial

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestEachStepRunsOnceAloneAndBeforeItsCallReturns(t *testing.T) {
	const callers, each = 3 * mostForOthers, 200
	var s Steps
	var all sync.WaitGroup
	total := 0
	for range callers {
		all.Go(func() {
			own := 0
			for i := range each {
				[]func(func()){s.Do, s.DoLast}[i%2](func() {
					before := total
					runtime.Gosched()
					total, own = before+1, own+1
				})
				if own != i+1 {
					t.Errorf("%d calls ran %d steps", i+1, own)
					return
				}
			}
		})
	}
	if all.Wait(); total != callers*each {
		t.Errorf("%d steps counted %d", callers*each, total)
	}
}

func TestStepsGoInOrderAndNoCallerRunsThemAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Steps
		var order, wantedFirst, wantedLast []int
		begin, returned := make(chan struct{}), make(chan struct{})
		go func() {
			s.Do(func() { <-begin })
			close(returned)
		}()
		for i := range 2 * mostForOthers {
			synctest.Wait()
			if step := func() { order = append(order, i) }; i%2 == 0 {
				wantedLast = append(wantedLast, i)
				go s.DoLast(func() { <-returned; step() })
			} else {
				wantedFirst = append(wantedFirst, i)
				go s.Do(step)
			}
		}
		synctest.Wait()
		close(begin)
		if synctest.Wait(); !slices.Equal(order, slices.Concat(wantedFirst, wantedLast)) {
			t.Errorf("the order was %v", order)
		}
	})
}
