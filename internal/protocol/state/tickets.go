package state

// An attempt at a command can stall anywhere, for any time, and arrive after its
// caller has moved on. So a caller first gets a ticket from the leader, and puts
// it on every attempt. A command runs only in the term that issued its ticket, and
// only if no later ticket has been used. The results of the latest commands are
// kept, so that a repeat gets the first answer and changes nothing.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	rememberedCommands = 256
	// A rejection may quote a name of any length.
	rememberedTextBytes = 400
	// So many of the latest long answers are kept whole, since only its answer says what a resume has given up.
	// That of 1,024 shards fits.
	longAnswers, longAnswerBytes = 4, 256 << 10
	digestBytes                  = 16
)

// ErrTicketExpired answers a command that has not run under its ticket and never
// will. Its caller, if it is still waiting, may ask for another ticket.
var ErrTicketExpired = errors.New("the ticket has expired")

// ErrTokenRemoved answers a command whose sender may no longer give it.
var ErrTokenRemoved = api.Errorf(api.Unauthorized, "the token was removed before the command could take effect")

// Overtaken answers a command that would undo a later one.
func Overtaken(c *api.Command) error {
	return api.Errorf(api.Rejected, "a later command about %s came first, so this one does not take effect", clip(subject(c)))
}

// MayCommand reports whether the token that sent a command still has the role that it needs.
// The lower levels go by its name alone, which may have passed to another token.
func (s *State) MayCommand(guard *wire.Guard, c *api.Command) bool {
	return slices.ContainsFunc(s.Cluster().Tokens, func(t *wire.Token) bool {
		return t.Name == guard.By && api.Role(t.Role).Check(c.Needs()) == nil && (s.Level() < record.Level3 || bytes.Equal(t.Sha256, guard.TokenSha256))
	})
}

// runOnce runs a command that came with a guard, in an entry of the given term,
// unless it has run before or is late.
func (s *State) runOnce(term uint64, stored *wire.Command, c *api.Command, run func() (api.CommandResult, error)) Applied {
	guard, cluster := stored.Guard, s.Cluster()
	digest := sha256.Sum256(stored.Json)
	this := &wire.PastCommand{Ticket: guard.Ticket, Digest: digest[:digestBytes], Subject: clip(subject(c))}
	past := cluster.PastCommands
	at := slices.IndexFunc(past, func(p *wire.PastCommand) bool {
		return p.Ticket.GetEpoch() == this.Ticket.GetEpoch() && p.Ticket.Compare(this.Ticket) >= 0
	})
	used := at >= 0 && past[at].Ticket.Compare(this.Ticket) == 0
	if at < 0 {
		at = len(past)
	}

	switch {
	case used && bytes.Equal(past[at].Digest, this.Digest):
		return answerOf(past[at])
	case used:
		return Applied{Err: malformed("ticket", "was used for another command")}
	case at == 0 && len(past) == rememberedCommands, this.Ticket.GetEpoch() != cluster.Epoch:
		return Applied{Err: api.Errorf(api.TimedOut, "the command is too old to take effect now, or for the cluster to know whether it once did")}
	case changed(past[at:], this.Subject):
		return Applied{Err: Overtaken(c)}
	case at < len(past) || this.Ticket.GetTerm() != term:
		return Applied{Err: ErrTicketExpired}
	case !s.MayCommand(guard, c):
		return Applied{Err: ErrTokenRemoved}
	case guard.Unticketed && s.undoesSafeguard(this, c):
		return rejected("this repeats a command about %s that a later one replaced, so it may be a delayed copy; "+
			"if it is meant, send it with the command line, or with a ticket", this.Subject)
	}

	applied := Applied{Ran: c, By: guard.By}
	applied.Result, applied.Err = run()
	this.Message, this.KeyVersion = clip(applied.Result.Message), applied.Result.KeyVersion
	if failure, failed := errors.AsType[*api.Error](applied.Err); failed {
		this.Reason, this.Message = string(failure.Reason), clip(failure.Message)
	}
	draft := s.draft()
	draft.PastCommands = append(draft.PastCommands[max(len(past)+1-rememberedCommands, 0):], this)
	if s.Level() >= record.Level6 && applied.Err == nil {
		this.Message = shortened(applied.Result.Message, longAnswerBytes)
		shortenOlder(draft.PastCommands)
	}
	s.cluster.Store(draft)
	return applied
}

func shortenOlder(commands []*wire.PastCommand) {
	long := 0
	for _, p := range slices.Backward(commands) {
		if len(p.Message) <= rememberedTextBytes {
			continue
		} else if long++; long > longAnswers {
			p.Message = shortened(p.Message, rememberedTextBytes)
		}
	}
}

// shortened cuts between words, so that no part of a number passes for the whole.
func shortened(answer string, most int) string {
	const mark = " ... (the rest of the first answer is not kept)"
	if len(answer) <= most {
		return answer
	}
	return answer[:max(strings.LastIndexByte(answer[:most-len(mark)], ' '), 0)] + mark
}

// undoesSafeguard reports whether a command repeats a remembered one, and would
// bring back a removed token or keep fewer records than now. Release 0.2.0 took
// commands with no ticket from their caller and refused these, so its logs must replay alike.
func (s *State) undoesSafeguard(this *wire.PastCommand, c *api.Command) bool {
	now := s.Cluster()
	repeats := func(p *wire.PastCommand) bool { return p.Reason == "" && bytes.Equal(p.Digest, this.Digest) }
	if c.AddToken == nil && c.SetRetention == nil || !slices.ContainsFunc(now.PastCommands, repeats) {
		return false
	}
	next := s.draft()
	if _, err := s.changeCluster(next, c); err != nil {
		return false
	}
	lowers := func(next, now int64) bool { return next != 0 && (now == 0 || next < now) }
	return len(next.Tokens) > len(now.Tokens) || BackupLimit(next) > BackupLimit(now) && next.BackedUp == now.BackedUp ||
		lowers(next.RetainBytes, now.RetainBytes) || lowers(next.RetainSeconds, now.RetainSeconds)
}

// subject names what a command sets. It is empty for one that undoes no other.
func subject(c *api.Command) string {
	if name, _, ok := consumerIn(c); ok {
		return "consumer " + name
	}
	switch {
	case c.RotateGateway != nil:
		return "gateway " + c.RotateGateway.Name
	case c.RetireKeys != nil:
		return "gateway " + c.RetireKeys.Name
	case c.RevokeGateway != nil:
		return "gateway " + c.RevokeGateway.Name
	case c.SetWeight != nil:
		return "gateway " + c.SetWeight.Name
	case c.SetSpelling != nil:
		return "gateway " + c.SetSpelling.Name
	case c.SetBundles != nil:
		return "gateway " + c.SetBundles.Name
	case c.SetDeadline != nil:
		return "the deadlines"
	case c.AddToken != nil:
		return "token " + c.AddToken.Name
	case c.RemoveToken != nil:
		return "token " + c.RemoveToken.Name
	case c.AddValidator != nil:
		return validatorSubject(c.AddValidator.Name)
	case c.RemoveValidator != nil:
		return validatorSubject(c.RemoveValidator.Name)
	case c.SetValidator != nil:
		return validatorSubject(c.SetValidator.Name)
	case c.PreferLeader != nil:
		return "the preferred regions"
	case c.MoveLeader != nil:
		return "the leader"
	case c.SetBound != nil:
		return "the bound"
	case c.ReportBackup != nil:
		return "the backup"
	case c.SetArchive != nil:
		return "the archive"
	case c.SetRetention != nil, c.Trim != nil:
		return "retention"
	}
	return ""
}

func validatorSubject(name string) string { return "validator " + name }

func changed(commands []*wire.PastCommand, subject string) bool {
	return subject != "" && slices.ContainsFunc(commands, func(p *wire.PastCommand) bool { return p.Subject == subject })
}

func answerOf(p *wire.PastCommand) Applied {
	if p.Reason != "" {
		return Applied{Err: &api.Error{Reason: api.Reason(p.Reason), Message: p.Message}}
	}
	return Applied{Result: api.CommandResult{Message: p.Message, KeyVersion: p.KeyVersion}}
}

func rejected(format string, args ...any) Applied {
	return Applied{Err: api.Errorf(api.Rejected, format, args...)}
}

func clip(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), rememberedTextBytes)], "")
}

// Guarded converts a command for the log, with the place through which it trims, if it
// does. The guard gets the ticket unless that is empty or api.NewTicket. The leader
// answers a guard that has no ticket by issuing one.
func Guarded(c *api.Command, trim *wire.Mark, ticket string, guard *wire.Guard) (*wire.Command, error) {
	if ticket != "" && ticket != api.NewTicket {
		var ok bool
		if guard.Ticket, ok = wire.ParseTicket(ticket); !ok {
			return nil, malformed("ticket", "must be %q, or a ticket that the cluster gave", api.NewTicket)
		}
	}
	stored, err := Encode(c) // a trim needs its text too, by which its repeats are known
	stored.Trim, stored.Guard = trim, guard
	return stored, cmp.Or(err, CheckSize(c, stored))
}
