package cluster

import "testing"

// If the other ports were picked first, one resume in six of this size would pick a peer port.
func TestAResumedClusterPicksNoneOfItsOwnPeerPorts(t *testing.T) {
	o := Options{Dir: t.TempDir(), Validators: MaxValidators, GRPC: true}
	for run := range 50 {
		c := Cluster{options: o}
		resumed, err := c.layOut()
		c.ports.Release()
		if err != nil || resumed != (run > 0) {
			t.Fatalf("run %d: resumed %t, %v", run, resumed, err)
		}
	}
}
