package submit

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
)

// Target is where a front end's writes go: to its own validator, or through an edge.
type Target interface {
	service.Identity
	// CheckEpoch turns writes away before they are parsed, if it knows that they name another epoch.
	CheckEpoch(named uint64) *api.Error
	// Registered reports whether a write may be in a Group.
	Registered(w *api.Write) bool

	submit(*Batch)
	submitGroup(*Group)
}

// ToValidator is a validator's Target.
func ToValidator(svc service.Service) Target { return validator{svc} }

type validator struct{ service.Service }

func (v validator) CheckEpoch(named uint64) *api.Error { return service.CheckEpoch(v.Service, named) }

func (v validator) submit(b *Batch) { b.settled = v.SubmitRequest(b.request(), b.settled) }

func (v validator) submitGroup(g *Group) {
	for _, b := range g.batches {
		g.requests = append(g.requests, b.request())
	}
	v.SubmitGroup(g.requests)
	clear(g.requests)
	g.requests = g.requests[:0]
}

func (b *Batch) request() service.Request {
	return service.Request{
		Writes: b.Writes, Results: b.Results, Order: b.Order, Starts: b.Starts, Doubted: b.Doubted,
		Done: b.finishFunc, OnPart: b.OnMiddlePart, OnWait: b.OnWait,
	}
}

// Forwarder passes writes on to validators.
type Forwarder interface {
	service.Identity
	// Forward never waits, and keeps none of the writes' bytes. For each batch it sets
	// Epoch and Results, may call TellFirstPart once, and then calls Finish.
	Forward(batches ...*Batch)
}

// ToEdge is an edge's Target.
func ToEdge(f Forwarder) Target { return edge{f} }

type edge struct{ Forwarder }

func (edge) CheckEpoch(uint64) *api.Error { return nil }
func (edge) Registered(*api.Write) bool   { return true }
func (e edge) submit(b *Batch)            { e.Forward(b) }
func (e edge) submitGroup(g *Group)       { e.Forward(g.batches...) }

// TellFirstPart makes the results that are known so far the first part, if the client wants one.
func (b *Batch) TellFirstPart() {
	if b.OnFirstPart == nil || len(b.settled) > 0 {
		return
	}
	for at := range b.Results {
		if b.Results[at].Outcome != "" {
			b.settled = append(b.settled, int32(at))
		}
	}
	b.OnFirstPart()
}
