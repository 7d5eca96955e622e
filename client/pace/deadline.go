package pace

import "time"

const (
	// OverdueBy is how long after a deadline a gateway asks for a payment's fate. It allows for what the gateway cannot know of the validators' time.
	OverdueBy = 20 * time.Millisecond
	// AskEvery spaces a gateway's questions, unless they are more than one check-in holds. Each costs a validator a signature check.
	AskEvery = 300 * time.Millisecond
)

// LastMoment is the end of a deadline, in which a payment is not sent, since it would be late on arrival.
func LastMoment(deadline time.Duration) time.Duration { return min(time.Second, deadline/5) }
