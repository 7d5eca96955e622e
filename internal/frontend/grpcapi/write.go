package grpcapi

import (
	"errors"
	"io"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/submit"
)

// request is a WriteRequest that has been received and surveyed.
type request struct {
	// message is a pooled buffer, until the service is finished with the writes.
	message *[]byte
	tag     uint64
	epoch   uint64 // zero if it names none
	writes  int
}

func (c *call) receiveWrites(raw *rawMessage) (request, error) {
	if err := c.stream.RecvMsg(raw); err != nil {
		return request{}, err
	}
	c.link.measure(func(m *meter) { m.take(c.metered, prefixBytes+len(*raw.bytes)) })
	tag, epoch, writes, err := surveyRequest(*raw.bytes)
	if err != nil {
		limits.PutBuffer(raw.bytes)
		return request{}, err
	}
	return request{raw.bytes, tag, epoch, writes}, nil
}

// receiveOnly takes in the request of a call that has one.
func (c *call) receiveOnly() (request, error) {
	r, err := c.receiveWrites(new(rawMessage))
	if errors.Is(err, io.EOF) {
		err = api.Errorf(api.Malformed, "the call ended with no request")
	}
	return r, err
}

func (c *call) refuse(r request, cause *api.Error) error {
	return c.send(encodeRefusal(r.tag, c.epoch(), r.writes, cause))
}

func (c *call) answer(tag uint64, batch *submit.Batch) error {
	response := encodeResponse(tag, batch.Epoch, batch.Results)
	batch.Release()
	return c.send(response)
}

func (c *call) write() error {
	r, err := c.receiveOnly()
	if err != nil {
		return err
	}
	return c.submit(r, nil)
}

func (c *call) writeOrdered() error {
	r, err := c.receiveOnly()
	if err != nil {
		return err
	}
	order, cause := parseOrder(*r.message)
	if cause != nil {
		limits.PutBuffer(r.message)
		return cause
	}
	return c.submit(r, order)
}

// submit answers a call of one request.
func (c *call) submit(r request, order *api.Order) error {
	if cause := c.checkWrites(r); cause != nil {
		limits.PutBuffer(r.message)
		return c.refuse(r, cause)
	}
	lease, size := c.Budget.Bytes.Lease(), cap(*r.message)
	defer lease.Release()
	if !lease.Grow(size + submit.Footprint(r.writes)) {
		limits.PutBuffer(r.message)
		return c.refuse(r, limits.ErrBytes)
	}

	batch, answered := parseRequest(*r.message, r.writes), make(chan struct{})
	batch.Order = order
	batch.SetEpoch(c.svc, r.epoch)
	batch.Submit(c.svc, &c.Metrics.Acks, func() { close(answered) })
	limits.PutBuffer(r.message)
	lease.Shrink(size)
	<-answered
	return c.answer(r.tag, batch)
}
