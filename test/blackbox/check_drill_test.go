package main

import (
	"slices"
	"testing"
)

func soundDrill() *drill {
	at := func(position uint64, reference string) held {
		return held{entry{position, digest(reference[0]), 1000, true}, "shop", reference}
	}
	put := func(reference string, position uint64) transfer {
		return transfer{Reference: reference, Put: 202, Final: outboxAnswer{"committed", position}}
	}
	return &drill{
		Ledgers: []ledger{{"shop", true, []transfer{
			put("a", 1), put("b", 2), put("c", 3), put("d", 4),
			{Reference: "x", ID: "x", Put: 202, Cancel: 200, Final: outboxAnswer{"cancelled", 5}},
		}}},
		Backups: []backupRun{{Committed: 2, End: 2, First: 2}},
		Archive: []held{at(1, "a"), at(2, "b")},
		Epochs: []epochChange{{
			How: "restore", From: 1, Owed: 2, Before: []held{at(2, "b"), at(3, "lost")},
			Told: recovery{Epoch: 9, From: 1, Kept: 2}, ReaderExit: exitEpochChanged,
		}},
		Resends: []resend{{1, result{Outcome: committed, Duplicate: true, Position: 1}}},
		Late: []lateWrite{{Tries: []lateTry{
			{Answer: result{Outcome: refused, Reason: "catching_up"}, LackedGateway: true},
			{Answer: result{Outcome: refused, Reason: "wrong_epoch"}},
		}}},
		Removed: []call{{HTTP: 503}},
		Log:     []held{at(1, "a"), at(2, "b"), at(3, "c"), at(4, "d"), at(5, voidOf("x"))},
		First:   2,
	}
}

func (d *drill) alsoHolds(reference string) {
	d.Log = append(d.Log, held{entry{Position: uint64(len(d.Log) + 1)}, "shop", reference})
}

var plantedInDrill = map[string][]func(*drill){
	"an outbox gets each transfer in once": {
		func(d *drill) { d.Log = d.Log[:3] },
		func(d *drill) { d.alsoHolds("a") },
		func(d *drill) { d.alsoHolds("never put") },
		func(d *drill) { d.Ledgers[0].Transfers[2].Final.Position = 9 },
		func(d *drill) { d.Ledgers[0].Transfers[2].Put = 409 },
	},
	"an ordered outbox keeps its order": {func(d *drill) { slices.Reverse(d.Ledgers[0].Transfers) }},
	"a cancelled transfer stays out":    {func(d *drill) { d.alsoHolds("x") }, func(d *drill) { d.Log = d.Log[:4] }},
	"a backup holds all that came before it": {
		func(d *drill) { d.Backups[0].End = 1 },
		func(d *drill) { d.Archive = d.Archive[:1] },
		func(d *drill) { d.Archive[1].Digest++ },
	},
	"retention waits for the backup": {
		func(d *drill) { d.Backups[0].First = 4 },
		func(d *drill) { d.First = 4 },
	},
	"no epoch begins beside a majority": {func(d *drill) { d.Epochs[0].RanBesideMajority = true }},
	"a new epoch keeps what it says": {
		func(d *drill) { d.Epochs[0].Told.Epoch = 1 },
		func(d *drill) { d.Epochs[0].Told.Kept = 1 },
		func(d *drill) { d.Epochs[0].Told.Kept = 3 },
		func(d *drill) { d.Epochs[0].Before[0].Time++ },
	},
	"a reader is told of a new epoch":    {func(d *drill) { d.Epochs[0].ReaderExit = 0 }},
	"IDs outlive a restore":              {func(d *drill) { d.Resends[0].Answer = result{Outcome: committed, Position: 5} }},
	"a removed validator serves nothing": {func(d *drill) { d.Removed[0].HTTP = 200 }},
	"a write for an earlier epoch is refused": {
		func(d *drill) { d.Late[0].Tries[1].Answer = result{Outcome: committed, Position: 5} },
		func(d *drill) { d.Late[0].Tries[1].Answer = result{} },
		func(d *drill) { d.Late[0].Tries = d.Late[0].Tries[:1] }, // put off until the time was up
		func(d *drill) { d.Log = append(d.Log, held{Gateway: latePrefix + "1"}) },
	},
}

func TestALateWriteIsPutOffOnlyByARefusalThatTheStatusExplains(t *testing.T) {
	catchingUp, noLeader := result{Outcome: refused, Reason: "catching_up"}, result{Outcome: refused, Reason: "no_leader"}
	for _, c := range []struct {
		try            lateTry
		unnamed, named bool
	}{
		{lateTry{Answer: catchingUp, OutOfService: true}, true, true},
		{lateTry{Answer: catchingUp, LackedGateway: true}, true, false},
		{lateTry{Answer: noLeader, OutOfService: true}, true, false},
		{lateTry{Answer: noLeader, LackedGateway: true}, false, false},
		{lateTry{Answer: catchingUp}, false, false},
		{lateTry{Answer: noLeader}, false, false},
		{lateTry{result{Outcome: committed}, true, true}, false, false},
		{lateTry{result{Outcome: unknown, Reason: "no_leader"}, true, true}, false, false},
		{lateTry{result{Outcome: invalid, Reason: "unknown_gateway"}, true, true}, false, false},
	} {
		got := [...]bool{lateWrite{}.putsOff(c.try), lateWrite{Header: "1"}.putsOff(c.try), lateWrite{Query: "1"}.putsOff(c.try)}
		if got != [...]bool{c.unnamed, c.named, c.named} {
			t.Errorf("%+v, with no epoch, one in the header and one in the query: %v", c.try, got)
		}
	}
}

func verdictsOnDrill(d *drill) []verdict {
	verdicts := make([]verdict, len(drillPromises))
	judgeDrill(d, "test", verdicts)
	return verdicts
}

func TestASoundDrillPasses(t *testing.T) {
	if report(t.Output(), verdictsOnDrill(soundDrill()), plan{}) != 0 {
		t.Error("it did not")
	}
}

func TestEveryPromiseOfTheDrillReportsItsPlantedViolations(t *testing.T) {
	for i, p := range drillPromises {
		if len(plantedInDrill[p.name]) == 0 {
			t.Errorf("no violation of %q is planted", p.name)
		}
		for n, plant := range plantedInDrill[p.name] {
			d := soundDrill()
			plant(d)
			if verdictsOnDrill(d)[i].violations == 0 {
				t.Errorf("violation %d of %q went unreported", n, p.name)
			}
		}
	}
}
