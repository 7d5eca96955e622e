package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
)

// LayoutWarning is empty unless the voters could survive the loss of any region before a command, and not after it.
func (o *Overview) LayoutWarning(c api.Command) string {
	if lopsided(o.Validators) != "" {
		return ""
	}
	after := slices.Clone(o.Validators)
	if add := c.AddValidator; add != nil && !slices.ContainsFunc(after, func(v api.PeerStatus) bool { return v.Name == add.Name }) {
		after = append(after, api.PeerStatus{Name: add.Name})
	}
	if gone := c.RemoveValidator; gone != nil {
		after = slices.DeleteFunc(after, func(v api.PeerStatus) bool { return v.Name == gone.Name })
	}
	for i := range after {
		switch v, add, set := &after[i], c.AddValidator, c.SetValidator; {
		case set != nil && set.Name == v.Name:
			v.Region = set.Region
		case add != nil && add.Name == v.Name:
			v.Region, v.Replica = cmp.Or(add.Region, v.Region), *cmp.Or(add.Replica, &v.Replica)
		}
	}
	return lopsided(after)
}

func lopsided(validators []api.PeerStatus) string {
	var regions []string
	for _, v := range validators {
		if !v.Replica {
			regions = append(regions, v.Region)
		}
	}
	return state.Lopsided(regions)
}

func (o *Overview) printRegions(row func(label, text string)) {
	var counts, needed []string
	for _, r := range o.Regions {
		if counts = append(counts, fmt.Sprintf("%s %d of %d", r.Name, r.Current, r.Voters)); !r.Spare {
			needed = append(needed, r.Name)
		}
	}
	if len(counts) == 0 {
		return
	}
	text := "current voters: " + strings.Join(counts, ", ")
	if len(o.PreferredRegions) > 0 {
		text += "; the leader should be in " + strings.Join(o.PreferredRegions, ", or else ")
	}
	if row("Regions", text); len(needed) == 0 {
		row("Margin", "would survive the loss of any one region")
	} else {
		row("Margin", "would NOT survive the loss of "+strings.Join(needed, " or ")+": "+o.shortfall())
	}
}

// shortfall says why some voters cannot be spared.
func (o *Overview) shortfall() string {
	var down, behind, causes []string
	var current []api.PeerStatus
	for _, v := range o.Validators {
		switch {
		case v.Replica:
		case v.Voter && v.Current:
			current = append(current, v)
		case v.Reachable:
			behind = append(behind, v.Name)
		default:
			down = append(down, v.Name)
		}
	}
	add := func(names []string, state string) {
		if len(names) == 1 {
			causes = append(causes, names[0]+" is "+state)
		} else if len(names) > 1 {
			causes = append(causes, listNames(names)+" are "+state)
		}
	}
	add(down, "down")
	add(behind, "not current")
	return cmp.Or(strings.Join(append(causes, missingLinks(current)...), "; "), "the other voters are no majority")
}

// missingLinks names each link once.
func missingLinks(voters []api.PeerStatus) (phrases []string) {
	for i, v := range voters {
		var others []string
		for _, other := range voters[i+1:] {
			if v.CutOffFrom(other) {
				others = append(others, other.Name)
			}
		}
		if others != nil {
			phrases = append(phrases, v.Name+" has no link to "+listNames(others))
		}
	}
	return phrases
}

// listNames needs at least one.
func listNames(names []string) string {
	last := len(names) - 1
	if last == 0 {
		return names[0]
	}
	return strings.Join(names[:last], ", ") + " and " + names[last]
}
