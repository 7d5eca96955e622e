package cli

import (
	"fmt"
	"strings"
)

// VotersRegions gives the region of each validator that is meant to vote, but for one.
func (o *Overview) VotersRegions(without string) (regions []string) {
	for _, v := range o.Validators {
		if !v.Replica && v.Name != without {
			regions = append(regions, v.Region)
		}
	}
	return regions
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
	for _, v := range o.Validators {
		switch {
		case v.Replica || v.Voter && v.Current:
		case v.Reachable:
			behind = append(behind, v.Name)
		default:
			down = append(down, v.Name)
		}
	}
	add := func(names []string, state string) {
		if last := len(names) - 1; last == 0 {
			causes = append(causes, names[0]+" is "+state)
		} else if last > 0 {
			causes = append(causes, strings.Join(names[:last], ", ")+" and "+names[last]+" are "+state)
		}
	}
	add(down, "down")
	if add(behind, "not current"); len(causes) == 0 {
		return "the other voters are no majority"
	}
	return strings.Join(causes, "; ")
}
