package main

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
)

// service holds the parts of /v1/status that change whenever a validator stops taking writes, however briefly.
type service struct {
	Ready       bool   `json:"ready"`
	Unconfirmed bool   `json:"epoch_unconfirmed"`
	Term        uint64 `json:"term"`
	Flow        struct {
		Stopped string `json:"stopped"`
	} `json:"flow"`
	Ingress struct {
		Sessions uint64 `json:"sessions"`
	} `json:"ingress"`
}

func (s service) serves() bool { return s.Ready && !s.Unconfirmed && s.Flow.Stopped == "" }

// readiness is what a validator's status says of whether it can judge a write.
type readiness struct {
	service
	Gateways int `json:"gateways"`
}

func (c client) readiness(node int) (r readiness, ok bool) {
	exchange, err := c.do(node, "/v1/status", nil, &r)
	return r, err == nil && exchange.HTTP == http.StatusOK
}

// writeLate sends each validator new writes that name the epoch before, in the header and in the query, and one that names none.
func (d *driller) writeLate(ctx context.Context, before status) error {
	log, err := parseUUID(before.LogID)
	if err != nil {
		return err
	}
	s := newSigner(log, fmt.Sprintf("%s%x", latePrefix, randomBytes(4)))
	leader, err := d.api.addGatewaysAtLeader(ctx, s)
	if err != nil {
		return err
	}
	registry, ok := d.api.readiness(leader)
	if !ok {
		return fmt.Errorf("%s gave no status", name(leader))
	}
	epoch := strconv.FormatInt(before.Epoch, 10)
	for node := range d.size() {
		for _, late := range []lateWrite{{}, {Header: epoch}, {Query: epoch}} {
			late.Node = node
			await(ctx, outageLimit, func() bool {
				try := d.tryLate(late, s, registry.Gateways)
				late.Tries = append(late.Tries, try)
				return !late.putsOff(try)
			})
			d.seen.Late = append(d.seen.Late, late)
		}
	}
	return nil
}

// tryLate takes a validator that gives no status for one in service, so that its refusal has no excuse.
func (d *driller) tryLate(late lateWrite, s signer, gateways int) (try lateTry) {
	api, path := d.api.withToken(""), "/v1/write"
	if api.epoch = late.Header; late.Query != "" {
		path += "?epoch=" + late.Query
	}
	first, told := d.api.readiness(late.Node)
	_, _ = api.do(late.Node, path, s.sign(timeOrderedID(), randomBytes(32)), &try.Answer) // a failure has no outcome
	then, toldAgain := d.api.readiness(late.Node)
	try.OutOfService = told && toldAgain && (!first.serves() || first.service != then.service)
	try.LackedGateway = told && first.Gateways < gateways
	return try
}
