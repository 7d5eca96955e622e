package cli

import (
	"errors"
	"strings"

	"github.com/spf13/pflag"

	"github.com/weirlog/weir/internal/config"
)

var errRepeated = errors.New("is given twice, and takes one value")

// singleValue is a flag that takes one value. Left to itself, package pflag keeps
// the last of several, and reads 010 as eight.
type singleValue struct {
	pflag.Value
	given *string
}

// tighten makes a flag a singleValue, unless it is a switch or a list, whose type is a plural.
func tighten(flag *pflag.Flag) {
	_, list := flag.Value.(pflag.SliceValue)
	if kind := flag.Value.Type(); !list && kind != "bool" && !strings.HasSuffix(kind, "s") {
		flag.Value = &singleValue{Value: flag.Value}
	}
}

func (v *singleValue) Set(text string) error {
	if v.given != nil && *v.given != text {
		return errRepeated
	}
	v.given = new(text)
	if strings.HasPrefix(strings.TrimPrefix(v.Type(), "u"), "int") {
		text = config.Decimal(text)
	}
	return v.Value.Set(text)
}
