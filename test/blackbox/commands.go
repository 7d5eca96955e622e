package main

import (
	"fmt"
	"net/http"
	"net/url"
)

// The weights that a replay's three commands set.
const (
	heldWeight = 2 + iota
	firstWeight
	lastWeight
)

const ticketTries = 6

// replayCommands plays a proxy that repeats one command and holds back another. It records
// nothing unless the two commands in between are known to have run.
func (r *recorder) replayCommands() {
	s := newSigner(r.log, fmt.Sprintf("weighed-%x", randomBytes(8)))
	if r.api.addGateways(r.anyNode(), s) != nil {
		return
	}
	held := r.setWeight(s.name, heldWeight, "new")
	if held.HTTP != http.StatusPreconditionRequired {
		return
	}
	first, ticket := r.settleWeight(s.name, firstWeight, "new")
	if first.HTTP != http.StatusOK {
		return
	}
	if last, _ := r.settleWeight(s.name, lastWeight, "new"); last.HTTP != http.StatusOK {
		return
	}
	seen := replay{First: first, Repeat: r.setWeight(s.name, firstWeight, ticket)}
	seen.Held, _ = r.settleWeight(s.name, heldWeight, held.Ticket)

	if current := r.readPage(r.anyNode(), readPage, r.highest.Load(), 1, 0); current.HTTP == http.StatusOK {
		var listing struct{ Gateways []struct{ Weight float64 } }
		seen.Listing, _ = r.api.do(current.Node, "/v1/admin/gateways?name="+s.name, nil, &listing) // a failure shows as HTTP 0
		seen.Listing.Start = current.Start
		if len(listing.Gateways) == 1 {
			seen.Weight = listing.Gateways[0].Weight
		}
	}
	r.out.add(history{Replays: []replay{seen}})
}

// settleWeight follows the steps in docs/api.md, and returns the last answer and the ticket that it was for.
func (r *recorder) settleWeight(gateway string, weight int, ticket string) (commandAnswer, string) {
	for tries := 1; ; tries++ {
		answer := r.setWeight(gateway, weight, ticket)
		if answer.HTTP == http.StatusOK || answer.HTTP == http.StatusConflict || tries == ticketTries {
			return answer, ticket
		}
		if answer.HTTP == http.StatusPreconditionRequired {
			ticket = answer.Ticket
		}
	}
}

func (r *recorder) setWeight(gateway string, weight int, ticket string) commandAnswer {
	var reply struct{ Message, Ticket string }
	command := map[string]any{"set_weight": map[string]any{"name": gateway, "weight": weight}}
	exchange, _ := r.api.naming(r.log).do(r.anyNode(), "/v1/admin?ticket="+url.QueryEscape(ticket), command, &reply) // a failure shows as HTTP 0
	return commandAnswer{exchange, reply.Message, reply.Ticket}
}
