package state

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

const maxTokens = 256

// Applied is what an entry did to the state.
type Applied struct {
	// Result and Err answer the command that the entry held, if any.
	Result api.CommandResult
	Err    error
	// Ran is the operator's command, unless it was a repeat or came too late. By
	// names the token that sent it, which release 0.1.0 did not record.
	Ran *api.Command
	By  string
	// ConfChange, if not nil, must be applied to Raft as well.
	ConfChange *raftpb.ConfChangeV2
}

// Apply takes the next committed entry, and skips one that the state already
// includes. A command that does not fit changes nothing, on every validator
// alike. An error means that this release cannot read the entry.
func (s *State) Apply(e *raftpb.Entry) (Applied, error) {
	if e.GetIndex() <= s.index {
		return Applied{}, nil
	}
	beginsTerm := e.GetTerm() != s.term
	s.index, s.term = e.GetIndex(), e.GetTerm()
	if d, err := record.Describe(e); err != nil || d.Kind == record.KindBatch || d.Kind == record.KindEmpty {
		s.takeDate(&d)
		return Applied{}, err
	}
	if e.GetType() == raftpb.EntryConfChangeV2 {
		s.changed = s.index
		return s.applyConfChange(e.GetData())
	}
	data, isCommand := record.CommandOf(e)
	var stored wire.Command
	if !isCommand || unmarshalWhole(data, &stored) != nil {
		return Applied{}, fmt.Errorf("entry %d is of an unknown kind; a newer release may have written it", s.index)
	}
	if stored.ShardUpdates != nil {
		s.updateShards(stored.ShardUpdates)
		return Applied{}, nil
	}
	if stored.RaiseFloors != nil {
		s.raiseFloors(stored.RaiseFloors)
		return Applied{}, nil
	}
	s.changed = s.index
	if len(stored.Starts) > 0 || stored.BeginEpoch != nil {
		if s.noteStarts(StartsIn(e)); stored.BeginEpoch != nil {
			s.beginEpoch(EpochIn(e), stored.Rights)
		}
		if beginsTerm && len(stored.Starts) > 0 { // only a unanimous election names starts in its first entry
			s.beginStretch(seedOf(stored.Starts))
		}
		return Applied{}, nil
	}
	if stored.KeyHolders != nil {
		if s.noteKeyHolders(stored.KeyHolders); stored.RaiseLevel == 0 {
			return Applied{}, nil
		}
	}
	if stored.RaiseLevel != 0 {
		return Applied{}, s.raiseLevel(record.Level(stored.RaiseLevel), stored.RaisedUnixMilli)
	}
	if stored.ArchiveReport != nil {
		return s.reportArchive(stored.ArchiveReport), nil
	}
	if len(stored.NewPass) > 0 {
		s.addPass(stored.NewPass)
		return Applied{}, nil
	}
	if stored.AgeIdsSeconds != 0 {
		s.ageIDs(stored.AgeIdsSeconds)
		return Applied{}, nil
	}
	if len(stored.IdLimits) > 0 {
		s.Gateways.raiseIDLimits(s.index, stored.IdLimits)
		return Applied{}, nil
	}
	return s.applyCommand(e.GetTerm(), &stored)
}

func (s *State) applyCommand(term uint64, stored *wire.Command) (applied Applied, err error) {
	if stored.Trim == nil || stored.Guard != nil {
		if applied.Ran, err = Decode(stored); err != nil {
			return Applied{}, fmt.Errorf("entry %d: %w; a newer release may have written it", s.index, err)
		}
	}
	if stored.Trim == nil && !ChangesMembers(applied.Ran) {
		s.commanded = s.index
	}
	run := func() (api.CommandResult, error) {
		if stored.Trim != nil {
			return s.trim(stored.Trim)
		}
		if stored.Guard.GetMarksNewcomer() && applied.Ran.AddValidator != nil {
			return s.addNewcomer(applied.Ran)
		}
		if isAboutConsumer(applied.Ran) {
			return s.changeConsumer(applied.Ran, stored.Guard.GetReadsArchive() && s.Level() >= record.Level5, stored.Guard.GetQuietThrough())
		}
		if applied.Ran.SetSpelling != nil {
			return s.setSpelling(applied.Ran.SetSpelling, stored.Guard.GetUnixMilli())
		}
		return s.run(applied.Ran)
	}
	if stored.Guard != nil {
		return s.runOnce(term, stored, applied.Ran, run), nil
	}
	applied.Result, applied.Err = run()
	return applied, nil
}

// Encode converts a command for the log.
func Encode(c *api.Command) (*wire.Command, error) {
	text, err := json.Marshal(c)
	return &wire.Command{Json: text}, err
}

// Decode is the inverse of Encode, and validates the command.
func Decode(stored *wire.Command) (*api.Command, error) {
	var c struct {
		api.Command
		// Earlier releases stored this report, which does not name its backup.
		BackedUp *api.Through `json:"backed_up"`
	}
	decoder := json.NewDecoder(bytes.NewReader(stored.GetJson()))
	decoder.DisallowUnknownFields() // for the reason that unmarshalWhole gives
	if err := decoder.Decode(&c); err != nil {
		return nil, err
	}
	if c.BackedUp != nil && len(kinds(&c.Command)) == 0 {
		return &api.Command{ReportBackup: &api.BackupReport{Position: c.BackedUp.Position}}, nil
	}
	return &c.Command, Validate(&c.Command)
}

// unmarshalWhole fails at a field that this release does not know. To apply the
// rest would be to part silently from the validators that do know it.
func unmarshalWhole(data []byte, m proto.Message) error {
	if err := proto.Unmarshal(data, m); err != nil {
		return err
	}
	if len(m.ProtoReflect().GetUnknown()) > 0 {
		return errors.New("it has an unknown field")
	}
	return nil
}

func (s *State) run(c *api.Command) (api.CommandResult, error) {
	switch {
	case c.MoveLeader != nil: // the leader has acted on it, and the log only remembers it
		return done("the leader was asked to hand over")
	case len(c.AddGateways) > 0:
		return s.addGateways(c.AddGateways)
	case c.RotateGateway != nil:
		return s.changeGateway(c.RotateGateway.Name, func(g *Gateway) (api.CommandResult, error) {
			return g.rotate(c.RotateGateway)
		})
	case c.RetireKeys != nil:
		return s.changeGateway(c.RetireKeys.Name, (*Gateway).retireOldKeys)
	case c.RevokeGateway != nil:
		return s.changeGateway(c.RevokeGateway.Name, (*Gateway).revoke)
	case c.SetWeight != nil:
		return s.changeGateway(c.SetWeight.Name, func(g *Gateway) (api.CommandResult, error) {
			g.Weight = c.SetWeight.Weight
			return done("gateway %s has weight %g", g.Name, g.Weight)
		})
	case c.SetDeadline != nil:
		return s.setDeadline(c.SetDeadline)
	case c.SetBundles != nil:
		return s.changeGateway(c.SetBundles.Name, func(g *Gateway) (api.CommandResult, error) {
			if g.Bundles = c.SetBundles.Allowed; g.Bundles {
				return done("gateway %s may sign bundles", g.Name)
			}
			return done("gateway %s must sign each record", g.Name)
		})
	}
	draft := s.draft()
	result, err := s.changeCluster(draft, c)
	if err == nil {
		s.cluster.Store(draft)
	}
	return result, err
}

func (s *State) changeCluster(draft *wire.Cluster, c *api.Command) (api.CommandResult, error) {
	switch {
	case c.AddToken != nil:
		return addToken(draft, c.AddToken)
	case c.RemoveToken != nil:
		return removeToken(draft, c.RemoveToken.Name)
	case c.AddValidator != nil:
		draft.Roster.Index = s.index
		return addMember(draft, c.AddValidator)
	case c.RemoveValidator != nil:
		draft.Roster.Index = s.index
		return markLeaving(draft, c.RemoveValidator.Name)
	case c.SetValidator != nil:
		draft.Roster.Index = s.index
		return setValidator(draft, c.SetValidator)
	case c.PreferLeader != nil:
		draft.Roster.Index = s.index
		return preferLeader(draft, c.PreferLeader.Regions)
	case c.SetBound != nil:
		draft.MaxBacklog = cmp.Or(c.SetBound.MaxBacklog, draft.MaxBacklog)
		draft.MaxBacklogBytes = cmp.Or(c.SetBound.MaxBacklogBytes, draft.MaxBacklogBytes)
		if err := checkBound(draft); err != nil {
			return api.CommandResult{}, err
		}
		return done("the bound is %d writes and %d bytes", draft.MaxBacklog, draft.MaxBacklogBytes)
	case c.SetRetention != nil:
		SetRetention(draft, c.SetRetention)
		MoveHorizon(draft, s.Date())
		return done("retention is set")
	case c.Grow:
		return grow(draft)
	case c.ConfirmKeys:
		draft.KeysSuspended = false
		return done("the gateways' keys are confirmed")
	case c.SetArchive != nil:
		return s.setArchive(draft, c.SetArchive)
	case c.ReportBackup != nil && c.ReportBackup.Folder == "": // see Decode
		return setBackedUp(draft, c.ReportBackup.Position)
	case c.ReportBackup != nil:
		return reportBackup(draft, c.ReportBackup)
	}
	return reject("this command does not go through the log")
}

func addToken(draft *wire.Cluster, r *api.AddToken) (api.CommandResult, error) {
	token := &wire.Token{Name: r.Name, Role: string(r.Role), Sha256: r.SHA256}
	i := slices.IndexFunc(draft.Tokens, func(t *wire.Token) bool { return t.Name == r.Name })
	switch {
	case i >= 0 && !proto.Equal(draft.Tokens[i], token):
		return reject("a token is already named %q; use another name, then remove the old one", r.Name)
	case i < 0 && len(draft.Tokens) == maxTokens:
		return reject("there are %d tokens, which is the limit", maxTokens)
	case i < 0:
		draft.Tokens = append(draft.Tokens, token)
	}
	return done("token %s may %s", r.Name, r.Role)
}

func removeToken(draft *wire.Cluster, name string) (api.CommandResult, error) {
	before := len(draft.Tokens)
	draft.Tokens = slices.DeleteFunc(draft.Tokens, func(t *wire.Token) bool { return t.Name == name })
	if len(draft.Tokens) == before {
		return reject("no token is named %q", name)
	}
	if !slices.ContainsFunc(draft.Tokens, func(t *wire.Token) bool { return t.Role == string(api.RoleAdmin) }) {
		return reject("%q is the last admin token; add another first", name)
	}
	return done("token %s is removed", name)
}

func done(format string, args ...any) (api.CommandResult, error) {
	return api.CommandResult{Message: fmt.Sprintf(format, args...)}, nil
}

func reject(format string, args ...any) (api.CommandResult, error) {
	return api.CommandResult{}, api.Errorf(api.Rejected, format, args...)
}
