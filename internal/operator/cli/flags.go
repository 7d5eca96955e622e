package cli

import (
	"errors"
	"strings"

	"github.com/spf13/pflag"

	"github.com/weirlog/weir/internal/config"
)

var (
	errRepeated = errors.New("is given twice, and takes one value")
	errEmpty    = errors.New("is empty")
)

// filledValue is a flag that refuses the empty value. That is what a script gives for a
// variable that is not set, and it must not pass for a flag that was left out.
type filledValue struct{ pflag.Value }

func (v filledValue) Set(text string) error {
	if strings.TrimSpace(text) == "" {
		return errEmpty
	}
	return v.Value.Set(text)
}

// singleValue is a flag that takes one value. Left to itself, package pflag keeps
// the last of several, and reads 010 as eight.
type singleValue struct {
	pflag.Value
	given *string
}

// tighten makes a flag a filledValue unless it is a switch, and a singleValue too unless
// it is a list, whose type is a plural.
func tighten(flag *pflag.Flag) {
	kind := flag.Value.Type()
	if kind == "bool" {
		return
	}
	if _, list := flag.Value.(pflag.SliceValue); !list && !strings.HasSuffix(kind, "s") {
		flag.Value = &singleValue{Value: flag.Value}
	} else if flag.DefValue == "[]" { // the help leaves that out only for pflag's own types
		flag.DefValue = ""
	}
	flag.Value = filledValue{flag.Value}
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
