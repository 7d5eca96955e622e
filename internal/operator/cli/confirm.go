package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/pflag"
)

// Confirmation is the flag that answers for the user before something that
// cannot be undone.
type Confirmation struct{ yes bool }

// Flags declares the flag.
func (c *Confirmation) Flags(flags *pflag.FlagSet) { flags.BoolVar(&c.yes, "yes", false, "do not ask") }

// Ask returns nil if the flag was given, or the user agrees at a terminal.
func (c *Confirmation) Ask(ctx context.Context, prompt io.Writer, warning string) error {
	if c.yes {
		return nil
	}
	if !IsTerminal(os.Stdin) {
		return Usagef("%s Give --yes to go ahead.", warning)
	}
	fmt.Fprint(prompt, warning, " Go ahead? [y/N] ")
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // no answer is a no
		typed <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-typed:
		if answer != "y" && answer != "yes" {
			return errors.New("nothing was done")
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
