package grpcapi

import (
	"errors"
	"io"
	"net"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/submit"
	"github.com/weirlog/weir/internal/network/writepb"
)

// resultBytes is a guess at the length of one encoded result.
const resultBytes = 32

// request is one that has been received and surveyed.
type request struct {
	// message is a pooled buffer, until the service is finished with the writes.
	message *[]byte
	writepb.Survey
}

func (c *call) receiveWrites(raw *rawMessage) (request, error) {
	if err := c.receiveNext(raw); err != nil {
		return request{}, err
	}
	c.link.measure(func(m *meter) { m.take(c.metered, prefixBytes+len(*raw.bytes)) })
	survey, err := writepb.SurveyRequest(*raw.bytes)
	if survey.Writes > api.MaxRequestWrites {
		err = submit.ErrTooMany
	}
	if err != nil {
		limits.PutBuffer(raw.bytes)
		return request{}, err
	}
	survey.Ordered = survey.Ordered && c.inParts // no other method's request has that field
	return request{raw.bytes, survey}, nil
}

// parse returns a batch whose writes point into the message.
func (r *request) parse(from net.Conn) *submit.Batch {
	batch, rest := submit.New(r.Writes), *r.message
	batch.From, _ = from.(*limits.Conn)
	for range r.Writes {
		var write []byte
		write, rest = writepb.NextWrite(rest)
		if cause := writepb.ParseWrite(write, batch.Add()); cause != nil {
			batch.Reject(cause)
		}
	}
	if r.Ordered {
		batch.Order = &r.Order
	}
	return batch
}

func startAnswer(r *request, epoch uint64) *[]byte {
	buffer := limits.GetBuffer(resultBytes * r.Writes)
	*buffer = writepb.AppendAnswerHead(*buffer, r.Tag, epoch)
	return buffer
}

// refuse turns away every write.
func (c *call) refuse(r *request, cause *api.Error) error {
	answer, result := startAnswer(r, c.epoch()), submit.Failure(cause)
	if c.inParts {
		*answer = writepb.AppendLast(writepb.AppendRun(*answer, &api.Run{Count: uint32(r.Writes), Result: result}))
		return c.send(answer)
	}
	for range r.Writes {
		*answer = writepb.AppendResult(*answer, &result)
		result.Message = "" // only the first has it, to keep the answer small
	}
	return c.send(answer)
}

// answerFirst is for a batch whose Submit has returned.
func (c *call) answerFirst(r *request, batch *submit.Batch) error {
	if !c.inParts || !batch.HasFirstPart() {
		return nil
	}
	return c.send(firstPart(r, batch))
}

func firstPart(r *request, batch *submit.Batch) *[]byte {
	answer := startAnswer(r, batch.Epoch)
	*answer = batch.AppendFirstPart(*answer, writepb.AppendRun)
	return answer
}

// answer sends whatever answerFirst has not, and releases the batch.
func (c *call) answer(r *request, batch *submit.Batch) error {
	answer := startAnswer(r, batch.Epoch)
	if c.inParts {
		*answer = writepb.AppendLast(batch.AppendLastPart(*answer, writepb.AppendRun))
	} else {
		for i := range batch.Results {
			*answer = writepb.AppendResult(*answer, &batch.Results[i])
		}
	}
	batch.Release()
	return c.send(answer)
}

func (c *call) write() error        { return c.writeOnce(false) }
func (c *call) writeOrdered() error { return c.writeOnce(true) }

// writeOnce answers a call of one request.
func (c *call) writeOnce(ordered bool) error {
	r, err := c.receiveWrites(new(rawMessage))
	if errors.Is(err, io.EOF) {
		return errNoRequest
	} else if err != nil {
		return err
	}
	if r.Ordered = ordered; ordered && r.BadOrder != nil {
		limits.PutBuffer(r.message)
		return r.BadOrder
	}
	if cause := c.checkWrites(r); cause != nil {
		limits.PutBuffer(r.message)
		return c.refuse(&r, cause)
	}
	lease, size := c.Budget.Bytes.Lease(), cap(*r.message)
	defer lease.Release()
	if !lease.Grow(size + submit.Footprint(r.Writes)) {
		limits.PutBuffer(r.message)
		return c.refuse(&r, limits.ErrBytes)
	}

	batch, answered := r.parse(c.link.Conn), make(chan struct{})
	batch.SetEpoch(c.target, r.Epoch)
	batch.Submit(c.target, &c.Metrics.Acks, func() { close(answered) })
	limits.PutBuffer(r.message)
	lease.Shrink(size)
	<-answered
	return c.answer(&r, batch)
}
