package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/weirlog/weir/api"
)

const day = 24 * time.Hour

// Size is a flag that holds a number of bytes.
type Size int64

// Set reads 1048576, 128MiB or 2TB.
func (s *Size) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	// The parser drops commas, which would make 1,5GiB fifteen.
	if err != nil || n > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("want a size such as 128MiB or 1.5TB")
	}
	*s = Size(n)
	return nil
}

func (s *Size) String() string { return strconv.FormatInt(int64(*s), 10) }

// Type names the value in the help.
func (*Size) Type() string { return "size" }

// Age is a flag that holds a number of seconds.
type Age int64

// Set reads 90m, 36h or 30d.
func (a *Age) Set(text string) error {
	age, err := time.ParseDuration(text)
	if number, ok := strings.CutSuffix(text, "d"); ok {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		age = time.Duration(days) * day
	}
	if err != nil || age < 0 || age%time.Second != 0 {
		return errors.New("want whole seconds or more, such as 90m, 36h or 30d")
	}
	*a = Age(age / time.Second)
	return nil
}

func (a *Age) String() string {
	const secondsInADay, longestDuration = Age(day / time.Second), Age(math.MaxInt64 / time.Second)
	switch {
	case *a == 0:
		return "0"
	case *a%secondsInADay == 0:
		return fmt.Sprintf("%dd", int64(*a/secondsInADay))
	case *a > longestDuration:
		return fmt.Sprintf("%ds", int64(*a))
	}
	return (time.Duration(*a) * time.Second).String()
}

// Type names the value in the help.
func (*Age) Type() string { return "age" }

// AgeOrForever is an Age that may also be api.Forever.
type AgeOrForever struct{ Age }

// Set reads what Age does, or "forever".
func (a *AgeOrForever) Set(text string) error {
	if text == "forever" {
		a.Age = api.Forever
	} else if err := a.Age.Set(text); err != nil {
		return fmt.Errorf("%w, or 0, or forever", err)
	}
	return nil
}
