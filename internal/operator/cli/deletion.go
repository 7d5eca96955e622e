package cli

import "fmt"

// Given reports whether the flag has answered already.
func (c *Confirmation) Given() bool { return c.yes }

// DeletionWarning says how many records a command would delete.
func DeletionWarning(records uint64) string {
	return fmt.Sprintf("This deletes up to %s at once, from every validator and for good.", Count(records, "record"))
}

// ForgettingWarning says how many IDs a command would forget.
func ForgettingWarning(ids uint64) string {
	return fmt.Sprintf("This forgets the IDs of up to %s at once, on every validator and for good. A retry of one will get too_old.", Count(ids, "trimmed record"))
}
