// Package hint tells the sender of a whole request when to try again. A refused
// write's hint depends on the load, and comes from package flow.
package hint

import "github.com/weirlog/weir/api"

// Delay is in milliseconds.
type Delay int64

// The delays, by what must happen before another attempt can do better.
const (
	Moment   Delay = 100  // a queue or a buffer empties, or the client turns to another validator
	Election Delay = 200  // a leader is elected, a validator starts, or a few commands or lookups end
	CatchUp  Delay = 500  // this validator becomes current again
	Vacancy  Delay = 1000 // another client leaves, or the client is mended
)

// Errorf builds an error that invites another attempt.
func Errorf(reason api.Reason, after Delay, format string, args ...any) *api.Error {
	err := api.Errorf(reason, format, args...)
	err.RetryAfterMS = int64(after)
	return err
}
