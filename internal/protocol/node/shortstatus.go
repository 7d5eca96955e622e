package node

import "strings"

// WithoutErrors takes the text of errors, which may name hosts and paths, out of a status's Waiting.
func (n *Node) WithoutErrors(waiting string) string {
	for _, err := range []error{n.transfers.Trouble(), n.upkeep.Trouble()} {
		if err != nil {
			waiting = strings.ReplaceAll(waiting, err.Error(), "an error that the validator's log gives")
		}
	}
	return waiting
}
