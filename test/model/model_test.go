package main

import (
	"errors"
	"testing"
)

func search(t *testing.T, members string, m model) error {
	t.Helper()
	m.tableBits = 21
	if err := m.setMembers(members); err != nil {
		t.Fatal(err)
	}
	states, err := m.search()
	t.Logf("%d states: %v", states, err)
	return err
}

func TestTheRulesLoseNothing(t *testing.T) {
	for members, m := range map[string]model{
		"abc":    {terms: 2, entries: 2, boots: 2, formerHosts: true, copies: true},
		"ab,abc": {terms: 2, entries: 3, boots: 1},
		"abc,ab": {terms: 2, entries: 3, boots: 1},
	} {
		t.Run(members, func(t *testing.T) {
			t.Parallel()
			if err := search(t, members, m); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestEveryClauseIsNeeded(t *testing.T) {
	cases := map[clause]struct {
		members string
		model
	}{
		silence:         {"abc", model{terms: 2, entries: 2, boots: 1}},
		newEntry:        {"abcde", model{terms: 2, entries: 2, boots: 1}},
		provedCandidate: {"abc", model{terms: 2, entries: 2, boots: 1}},
		namedStarts:     {"abc", model{terms: 3, entries: 2, boots: 3}},
		electedStarts:   {"abc", model{terms: 3, entries: 3, boots: 2}},
		voidMarkers:     {"abc", model{terms: 2, entries: 3, boots: 2, formerHosts: true}},
		givenUpProofs:   {"abc", model{terms: 3, entries: 2, boots: 2, formerHosts: true}},
		stuckVoters:     {"abc", model{terms: 2, entries: 2, boots: 3, formerHosts: true}},
		countedStuck:    {"abc", model{terms: 3, entries: 2, boots: 3, formerHosts: true}},
		strayedFolders:  {"abc", model{terms: 2, entries: 2, boots: 3, formerHosts: true}},
		longerCopies:    {"abc", model{terms: 2, entries: 2, boots: 2, copies: true}},
		copiesTerms:     {"abc", model{terms: 2, entries: 2, boots: 2, copies: true}},
		everyMinority:   {"a,ab,abc", model{terms: 2, entries: 3, boots: 1}},
	}
	for _, without := range clauses {
		t.Run(string(without), func(t *testing.T) {
			t.Parallel()
			c := cases[without]
			c.without = without
			if _, found := errors.AsType[violation](search(t, c.members, c.model)); !found {
				t.Error("no violation was found")
			}
		})
	}
}
