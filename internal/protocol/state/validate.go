package state

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net"
	"reflect"
	"strings"

	"github.com/weirlog/weir/api"
)

const minWeight, maxWeight = 0.001, 1_000_000

// Validate checks a command's form, which needs no state. Stored commands are
// held to it at every replay, so it may never be tightened: a new rule belongs
// beside CheckKeys.
func Validate(c *api.Command) error {
	set := len(kinds(c))
	switch {
	case set != 1:
		return malformed("command", "exactly one field must be set, not %d", set)
	case len(c.AddGateways) > api.MaxNewGateways:
		return malformed("add_gateways", "%d gateways are more than the %d that one command holds", len(c.AddGateways), api.MaxNewGateways)
	case len(c.AddGateways) > 0:
		return validateNewGateways(c.AddGateways)
	case c.RotateGateway != nil:
		return validateLength("rotate_gateway.public_key", c.RotateGateway.PublicKey, api.KeyBytes)
	case c.SetWeight != nil:
		return validateWeight("set_weight.weight", c.SetWeight.Weight)
	case c.SetSpelling != nil && c.SetSpelling.Spelling == 0:
		return malformed("set_spelling.spelling", "must be given")
	case c.SetDeadline != nil:
		return validateDeadline(c.SetDeadline)
	case c.AddToken != nil:
		return validateToken(c.AddToken)
	case c.AddValidator != nil:
		if _, _, err := net.SplitHostPort(c.AddValidator.Address); err != nil || len(c.AddValidator.Address) > 255 {
			return malformed("add_validator.address", "must be host:port")
		}
		return cmp.Or(validateName("add_validator.name", c.AddValidator.Name), validateRegion("add_validator.region", c.AddValidator.Region))
	case isAboutConsumer(c):
		return validateConsumer(c)
	case c.SetValidator != nil:
		return validateRegion("set_validator.region", c.SetValidator.Region)
	case c.PreferLeader != nil:
		return validatePreference(c.PreferLeader.Regions)
	case isNegative(c.SetRetention):
		return malformed("set_retention", "must not be negative")
	case isNegative(c.PreviewRetention):
		return malformed("preview_retention", "must not be negative")
	case belowForever(c.SetRetention), belowForever(c.PreviewRetention):
		return malformed(Kind(c)+".remember_id_seconds", "must be zero or more, or -1 to remember IDs for ever")
	case c.ReportBackup != nil && (c.ReportBackup.Folder == "" || len(c.ReportBackup.Folder) > maxFolderBytes):
		return malformed("report_backup.folder", "must be 1 to %d bytes", maxFolderBytes)
	case c.Found != nil && c.Found.Signatures != "" && c.Found.Signatures != api.Ed25519 && c.Found.Signatures != api.Synthetic:
		return malformed("found.signatures", "must be %s or %s", api.Ed25519, api.Synthetic)
	case c.Found != nil && c.Found.Signatures == api.Synthetic && !c.Found.Lab:
		return malformed("found.signatures", "only a lab may use synthetic signatures")
	}
	return nil
}

func isNegative(r *api.RetentionChange) bool {
	return r != nil && min(valueOr(r.MaxBytes, 0), valueOr(r.MaxSeconds, 0)) < 0
}

func belowForever(r *api.RetentionChange) bool {
	return r != nil && valueOr(r.RememberIDSeconds, 0) < api.Forever
}

// Kind is the name, in JSON, of a valid command's one field.
func Kind(c *api.Command) string { return kinds(c)[0] }

func kinds(c *api.Command) (names []string) {
	for about, field := range reflect.ValueOf(c).Elem().Fields() {
		if !field.IsZero() && (field.Kind() != reflect.Slice || field.Len() > 0) {
			name, _, _ := strings.Cut(about.Tag.Get("json"), ",")
			names = append(names, name)
		}
	}
	return names
}

func validateNewGateways(gateways []api.NewGateway) error {
	for i, g := range gateways {
		err := validateName("name", g.Name)
		if err == nil {
			err = validateLength("public_key", g.PublicKey, api.KeyBytes)
		}
		if err == nil && g.Weight != 0 {
			err = validateWeight("weight", g.Weight)
		}
		if bad, ok := err.(*api.Error); ok { //nolint:errorlint // made just above, never wrapped
			bad.Field = fmt.Sprintf("add_gateways[%d].%s", i, bad.Field)
			return bad
		}
	}
	return nil
}

func validateToken(t *api.AddToken) error {
	if t.Role != api.RoleRead && t.Role != api.RoleBackup && t.Role != api.RoleAdmin {
		return malformed("add_token.role", "must be %s, %s or %s", api.RoleRead, api.RoleBackup, api.RoleAdmin)
	}
	if err := validateName("add_token.name", t.Name); err != nil {
		return err
	}
	return validateLength("add_token.sha256", t.SHA256, sha256.Size)
}

func validateName(field, name string) error {
	if !api.ValidName(name) {
		return malformed(field, "must be %s", api.NameRule)
	}
	return nil
}

func validateLength(field string, value []byte, want int) error {
	if len(value) != want {
		return malformed(field, "must be %d bytes, not %d", want, len(value))
	}
	return nil
}

func validateWeight(field string, weight float64) error {
	if weight >= minWeight && weight <= maxWeight {
		return nil
	}
	return malformed(field, "must be from %g to %d", minWeight, maxWeight)
}

func malformed(field, format string, args ...any) error {
	return api.FieldErrorf(api.Malformed, field, format, args...)
}

// valueOr reads a field that a command may leave out.
func valueOr[T any](field *T, leftOut T) T {
	if field == nil {
		return leftOut
	}
	return *field
}
