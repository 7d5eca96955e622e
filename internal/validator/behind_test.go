package validator

import (
	"errors"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/storage/record"
)

func invitesRetry(err error) bool {
	return api.ReasonOf(err) == api.CatchingUp || api.ReasonOf(err) == api.NoLeader
}

func TestOnlyACurrentValidatorSaysThatNoEpochIsNeededToGrow(t *testing.T) {
	current := foundedAlone(t, record.Level5)
	grow := func(v *Service) (api.CommandResult, error) {
		return v.Admin(t.Context(), &api.Command{Grow: true}, service.Caller{Token: founder})
	}
	if result, err := grow(current); err != nil || !strings.Contains(result.Message, "begins no epoch") {
		t.Errorf("a current one said %q, %v", result.Message, err)
	}
	// The others may have completed the upgrade.
	if result, err := grow(cutOff(t, current)); !invitesRetry(err) {
		t.Errorf("one that is cut off said %q, %v", result.Message, err)
	}
}

func TestOnlyACurrentValidatorCallsARoleTooLow(t *testing.T) {
	current, caller := foundedAlone(t, record.NewestLevel), service.Caller{Token: founder}
	add := &api.Command{AddToken: &api.AddToken{Name: "books", Role: api.RoleRead, SHA256: hashOf("books")}}
	await(t, func() bool {
		_, err := current.Admin(t.Context(), add, caller)
		if failure, failed := errors.AsType[*api.Error](err); failed && failure.Ticket != "" {
			caller.Ticket = failure.Ticket
		}
		return err == nil
	})
	await(t, func() bool { return api.ReasonOf(current.Authorize("books", api.RoleAdmin)) == api.Forbidden })

	// The others may have removed the token, and added it again with a higher role.
	behind := cutOff(t, current)
	if err := behind.Authorize("books", api.RoleAdmin); !invitesRetry(err) {
		t.Errorf("one that is cut off said %v", err)
	}
	if err := behind.Authorize("books", api.RoleRead); err != nil {
		t.Errorf("it turned a reader away with %v", err)
	}
}
