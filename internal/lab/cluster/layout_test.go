package cluster

import (
	"errors"
	"syscall"
	"testing"
)

// If the other ports were picked first, one resume in six of this size would pick a peer port.
// Another program can also take one between two runs, but seldom, so the test then begins afresh, twice at most.
func TestAResumedClusterPicksNoneOfItsOwnPeerPorts(t *testing.T) {
	o, laidOut, clashes := Options{Dir: t.TempDir(), Validators: MaxValidators, GRPC: true}, false, 0
	for run := range 80 {
		c := Cluster{options: o}
		resumed, err := c.layOut()
		c.ports.Release()
		switch {
		case errors.Is(err, syscall.EADDRINUSE) && clashes < 2:
			o.Dir, laidOut, clashes = t.TempDir(), false, clashes+1
		case err != nil || resumed != laidOut:
			t.Fatalf("run %d: resumed %t, %v", run, resumed, err)
		default:
			laidOut = true
		}
	}
}
