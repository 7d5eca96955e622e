package grpctransport

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/endpoint/stripes"
	"github.com/weirlog/weir/internal/storage/packedtail"
)

// unpackedAhead is how many pages may be unpacked beside the one that is due. A current tail
// gets one batch to a page, and one core unpacks only about a million records a second.
const unpackedAhead = 3

type unpacked struct {
	page  api.Page
	epoch uint64
	err   error
}

// unpackAhead delivers pages in the order of their arrival, until either function fails.
// It then calls stop, which must end any receive, and waits for that.
func unpackAhead(filter api.Filter, receive func(*weirpb.Page) error, stop context.CancelFunc, deliver stripes.Deliver) error {
	queue := make(chan chan unpacked, unpackedAhead-1)
	var failure error
	go func() {
		defer close(queue)
		for {
			answer, done := new(weirpb.Page), make(chan unpacked, 1)
			if failure = receive(answer); failure != nil {
				return
			}
			if len(answer.GetPacked()) == 0 {
				done <- unpack(filter, answer)
			} else {
				go func() { done <- unpack(filter, answer) }()
			}
			queue <- done
		}
	}()
	defer func() {
		stop()
		for done := range queue {
			<-done
		}
	}()
	for done := range queue {
		next := <-done
		if next.err == nil {
			next.err = deliver(next.page, next.epoch)
		}
		if next.err != nil {
			return next.err
		}
	}
	return failure
}

func unpack(filter api.Filter, answer *weirpb.Page) unpacked {
	page, err := answer.API()
	if err == nil {
		page.Records, err = packedtail.UnpackFor(filter, page.Records, answer.GetPacked())
	}
	return unpacked{page, answer.GetEpoch(), err}
}
