package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

const (
	mostRefusedShown = 10
	// A gateway that keeps to its pace is refused less often than this in a second.
	oftenRefused = 10
)

// Overview is the status of the best informed validator, and what only asking
// all of them can tell.
type Overview struct {
	api.Status
	// MostRefused adds up the validators that answered.
	MostRefused []api.RefusedGateway `json:"most_refused"`
	// Unresolved is the writes still counted from sessions that died.
	Unresolved int64 `json:"unresolved"`
	// Waits says, by name, what keeps validators from serving.
	Waits map[string]string `json:"waits"`
	// Versions says, by name, which release each validator that answered runs.
	Versions map[string]string `json:"versions"`
	// Silent says, by endpoint, why some gave no status.
	Silent map[string]string `json:"silent"`

	// listStrangers names the validators whose configurations do.
	listStrangers []string
}

// GatherOverview asks every endpoint for its status. It fails if none answers.
func GatherOverview(ctx context.Context, cfg client.Config) (*Overview, error) {
	return newOverview(Survey(ctx, cfg, (*client.Client).Status))
}

func newOverview(answers []Answer[api.Status]) (*Overview, error) {
	o := &Overview{MostRefused: []api.RefusedGateway{}, Waits: map[string]string{}, Versions: map[string]string{}, Silent: map[string]string{}}
	views := map[string]api.Status{} // by name, since proxies may lead to one validator twice
	var failure error
	for _, answer := range answers {
		if answer.Err == nil {
			views[answer.Value.Validator] = answer.Value
			continue
		}
		o.Silent[answer.Endpoint] = answer.Err.Error()
		if failure == nil || exitCode(failure) == ExitTryLater {
			failure = answer.Err
		}
	}
	if len(views) == 0 {
		return nil, failure
	}
	o.Status = slices.MaxFunc(slices.Collect(maps.Values(views)), byKnowledge)
	if o.Short && failure != nil && exitCode(failure) == ExitDenied { // by one that knows better
		return nil, failure
	}
	refused := map[string]float64{}
	for _, name := range slices.Sorted(maps.Keys(views)) {
		view := views[name]
		if o.Leader == "" && len(o.Awaited) == 0 && slices.Contains(view.Awaited, o.Validator) {
			o.Waiting, o.Awaited = view.Waiting, view.Awaited
		}
		o.Versions[name] = view.Version
		o.ForkedFrom = union(o.ForkedFrom, view.ForkedFrom)
		if len(view.Strangers) > 0 {
			o.Strangers, o.listStrangers = union(o.Strangers, view.Strangers), append(o.listStrangers, name)
		}
		o.Unresolved += view.Ingress.Unresolved
		if view.Waiting != "" {
			o.Waits[name] = view.Waiting
		}
		for _, gateway := range view.Ingress.MostRefused {
			refused[gateway.Name] += gateway.PerSecond
		}
	}
	for name, rate := range refused {
		o.MostRefused = append(o.MostRefused, api.RefusedGateway{Name: name, PerSecond: rate})
	}
	slices.SortFunc(o.MostRefused, func(a, b api.RefusedGateway) int {
		return cmp.Or(cmp.Compare(b.PerSecond, a.PerSecond), cmp.Compare(a.Name, b.Name))
	})
	o.MostRefused = o.MostRefused[:min(len(o.MostRefused), mostRefusedShown)]
	return o, nil
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func byKnowledge(a, b api.Status) int {
	rank := func(s api.Status) int {
		switch {
		case s.Short:
			return -1
		case s.Ready && s.Phase == api.PhaseLeader:
			return 2
		case s.Ready:
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.Term, b.Term),
		cmp.Compare(a.LastPosition, b.LastPosition), cmp.Compare(b.Validator, a.Validator))
}

// Print writes the overview for a person.
func (o *Overview) Print(w io.Writer) error {
	table := NewTable(w)
	row := func(label, text string) { fmt.Fprintf(table, "%s\t%s\n", label, Printable(text)) }
	row("State", o.state())
	if o.Ready {
		row("Commits", fmt.Sprintf("%s a second, each taking %.1f ms", Number(o.Flow.CommitsPerSecond), o.Flow.CommitDelayMS))
		if o.Flow.Limit != "" {
			row("Capacity", fmt.Sprintf("%.0f%% in use; the limit is the %s", 100*o.Flow.CapacityUsed, o.Flow.Limit))
		}
		row("Limit now", o.limit())
		row("Backlog", o.backlog())
	}
	if o.Outboxes != nil && (o.Ready || o.Outboxes.Waiting > 0) {
		printOutboxes(o.Outboxes, row)
	}
	if refused := o.refused(); o.Ready && refused != "" {
		row("Refused", refused)
	}
	if o.LogID != (api.LogID{}) {
		row("Records", o.records())
		row("Disk", fmt.Sprintf("%s of log, %s free; %s", Bytes(o.Storage.LogBytes), Bytes(o.Storage.FreeBytes), o.retention()))
		row("Log", o.log())
	}
	o.printRegions(row)
	if o.KeysSuspended {
		row("Keys", "SUSPENDED since the epoch began; no gateway can write until `weir gateway confirm`")
	}
	if names := o.trusting(); names != "" {
		row("At risk", "trust_own_disk is on at "+names+", so a start on a snapshot there can erase acknowledged writes")
	}
	if len(o.Strangers) > 0 {
		row("Not joined", fmt.Sprintf("after a power cut the cluster would wait for %s; add that, or take it out of `peers` at %s",
			strings.Join(o.Strangers, ", "), strings.Join(o.listStrangers, ", ")))
	}
	if o.Archive != nil {
		row("Archive", DescribeArchive(o.Archive))
	}
	printConsumers(o.Consumers, row)
	if o.Unconfirmed {
		row("Settings", "unconfirmed: the bound, the retention and the gateways may show a command that no majority of all validators hold")
	}
	if o.Format != nil {
		row("Format", describeFormat(o.Format))
	}
	if o.Short {
		row("Left out", "what waits at gateways, the settings and the addresses, since this validator cannot tell which tokens are valid")
	}
	row("Seen from", fmt.Sprintf("%s, running %s", o.Validator, o.Version))
	for _, endpoint := range slices.Sorted(maps.Keys(o.Silent)) {
		why := o.Silent[endpoint]
		if !strings.Contains(why, endpoint) {
			why = endpoint + ": " + why
		}
		row("No answer", why)
	}
	fmt.Fprintln(table)
	if err := table.Flush(); err != nil {
		return err
	}
	return o.PrintValidators(w)
}

// TakesWrites reports whether a gateway could commit, given its share.
func (o *Overview) TakesWrites() bool {
	return o.Ready && !slices.ContainsFunc(o.FindProblems(), func(p api.Problem) bool { return p.StopsWrites })
}

func (o *Overview) state() string {
	problems, state := o.FindProblems(), "taking writes, under capacity"
	switch {
	case len(o.ForkedFrom) > 0:
		return "FORKED: " + problems[0].Detail
	case o.LogID == (api.LogID{}) && slices.ContainsFunc(o.Validators, func(v api.PeerStatus) bool { return v.Phase == api.PhaseRecovering }):
		return "NO USABLE LOG: data folders hold what is left of one, so keep them; start every validator, or see `weir recover` and `weir restore`"
	case o.LogID == (api.LogID{}):
		return "NOT FOUNDED: start every validator, then run `weir found`"
	case !o.Ready:
		return "NOT TAKING WRITES: " + cmp.Or(o.Waiting, "no leader")
	case !o.TakesWrites():
		return "NOT TAKING WRITES: " + problems[0].Detail
	case o.Flow.OverCapacity:
		state = "OVER CAPACITY: gateways above their share are refused, and told when to return"
	case o.Flow.Slack:
		state = "taking writes, but holding back so that a validator can catch up"
	}
	for _, v := range o.Validators {
		if v.Name == o.Leader && v.Slow != "" {
			state += "; THE LEADER IS SLOW: " + v.Slow
		}
	}
	for _, p := range problems {
		state += "; " + strings.ToUpper(p.Title)
	}
	return state
}

func (o *Overview) trusting() string {
	var names []string
	for _, v := range o.Validators {
		if v.TrustsOwnDisk {
			names = append(names, v.Name)
		}
	}
	return strings.Join(names, ", ")
}

func (o *Overview) retention() string {
	if o.Short {
		return "retention not shown"
	}
	return DescribeRetention(o.Retention, o.FirstPosition)
}

func (o *Overview) limit() string {
	share := "no gateway is limited"
	if o.Flow.FairBytesPerSecond > 0 {
		share = Bytes(o.Flow.FairBytesPerSecond) + " a second for a gateway of weight 1"
	}
	return fmt.Sprintf("%s in flight; %s", Bytes(o.Flow.WindowBytes), share)
}

func (o *Overview) backlog() string {
	text := fmt.Sprintf("%s of at most %s writes, %s of at most %s",
		Number(o.Flow.Backlog), Number(o.Bound.MaxBacklog), Bytes(o.Flow.BacklogBytes), Bytes(o.Bound.MaxBacklogBytes))
	if o.Unresolved > 0 {
		text += fmt.Sprintf("; %s unresolved", Number(o.Unresolved))
	}
	return text
}

func (o *Overview) refused() string {
	var names []string
	for _, gateway := range o.MostRefused {
		if gateway.PerSecond >= oftenRefused {
			names = append(names, fmt.Sprintf("%s (%s/s)", gateway.Name, Number(gateway.PerSecond)))
		}
	}
	return strings.Join(names, ", ")
}

func (o *Overview) records() string {
	text := "none held"
	if o.LastPosition >= max(o.FirstPosition, 1) {
		text = fmt.Sprintf("positions %d to %d", o.FirstPosition, o.LastPosition)
	}
	if o.BackedUp > 0 {
		text += fmt.Sprintf(", backed up through %d", o.BackedUp)
	}
	return fmt.Sprintf("%s; %s", text, Count(o.Gateways, "gateway"))
}

func (o *Overview) log() string {
	text := fmt.Sprintf("%s, epoch %d, term %d, %s signatures", o.LogID, o.Epoch, o.Term, o.Signatures)
	if o.Lab {
		text += ", a lab"
	}
	return text
}

// Validator is a listed validator, with the release that it runs if it answered.
type Validator struct {
	api.PeerStatus
	Version string `json:"version,omitempty"`
}

// List returns the listed validators.
func (o *Overview) List() []Validator {
	list := make([]Validator, len(o.Validators))
	for i, v := range o.Validators {
		list[i] = Validator{v, o.Versions[v.Name]}
	}
	return list
}

// PrintValidators writes a table of the validators.
func (o *Overview) PrintValidators(w io.Writer) error {
	table := NewTable(w)
	fmt.Fprintln(table, "VALIDATOR\tADDRESS\tROLE\tBEHIND\tSYNC\tROUND TRIP\tVERSION\tHEALTH")
	for _, v := range o.List() {
		role, behind, sync, trip := "unreachable", "-", "-", "-"
		if v.Reachable {
			role, behind = string(v.Phase), Number(v.Lag)
			sync, trip = fmt.Sprintf("%.1f ms", v.SyncDelayMS), fmt.Sprintf("%.1f ms", v.RoundTripMS)
		}
		health := "current"
		if v.Phase == api.PhaseEmpty { // only it knows what it waits for
			health = cmp.Or(o.Waits[v.Name], v.Why)
		} else if !v.Current {
			health = cmp.Or(v.Why, o.Waits[v.Name], "not current") + describeCatchUp(&v.PeerStatus)
		} else if v.Why != "" {
			health += ", but " + v.Why
		} else if v.Slow != "" {
			health += ", but a slow leader: " + v.Slow
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			Printable(strings.TrimPrefix(v.Region+"/"+v.Name, "/")), Printable(cmp.Or(v.Address, "-")), Printable(role), behind, sync, trip, Printable(cmp.Or(v.Version, "-")), Printable(health))
	}
	return table.Flush()
}

func describeCatchUp(v *api.PeerStatus) string {
	switch rate := Number(v.CatchUpPerSecond); {
	case v.CatchUpSeconds > 0:
		return fmt.Sprintf("; %s writes a second, about %v left", rate, time.Duration(v.CatchUpSeconds)*time.Second)
	case v.CatchUpPerSecond > 0:
		return fmt.Sprintf("; %s writes a second, and not gaining", rate)
	}
	return ""
}
