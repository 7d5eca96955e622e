//go:build extras

package conformance

import (
	"encoding/json"
	"os/exec"
	"testing"
)

func TestTypeScriptClient(t *testing.T) {
	runCases(t, func(t *testing.T) driver {
		node := exec.CommandContext(t.Context(), "node", "../typescript/dist/test/driver.js")
		node.Stderr = t.Output()
		stdin, err := node.StdinPipe()
		must(t, err)
		stdout, err := node.StdoutPipe()
		must(t, err)
		must(t, node.Start())
		t.Cleanup(func() { _ = node.Wait() }) // the end of the test's context has killed it

		requests, responses := json.NewEncoder(stdin), json.NewDecoder(stdout)
		return func(r request) (answer response) {
			err := requests.Encode(r)
			if err == nil {
				err = responses.Decode(&answer)
			}
			if err != nil {
				return response{Failure: other, Message: "the driver failed: " + err.Error()}
			}
			return answer
		}
	})
}
