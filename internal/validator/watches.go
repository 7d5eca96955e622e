package validator

import "context"

// DealRecords wakes the tails of single gateways, until ctx ends. It sleeps while there are none.
func (v *Service) DealRecords(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.Deal():
		}
	}
}
