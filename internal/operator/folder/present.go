package folder

import (
	"fmt"
	"slices"
	"strings"
)

// Present is an operator's word on which validators are still members. Old data
// holds the same bytes whether or not one was removed later, so there is no default.
type Present struct {
	Names []string
	// All says that none has been removed.
	All bool
}

// Among returns those of the listed members that a new epoch keeps. Self is the validator that begins it.
func (p Present) Among(listed []string, self string) ([]string, error) {
	all := strings.Join(listed, ",")
	switch {
	case p.All, len(p.Names) == 0 && all == self:
		return listed, nil
	case len(p.Names) == 0:
		return nil, fmt.Errorf("this data cannot know which validators were removed after it was written, and each that it lists would get the log again. "+
			"Give `--members %s`, leaving out any that has been removed", all)
	case !slices.Contains(p.Names, self):
		return nil, fmt.Errorf("--members must include %s, which begins the epoch", self)
	}
	for _, name := range p.Names {
		if !slices.Contains(listed, name) {
			return nil, fmt.Errorf("--members: this data lists only %s; if %q joined later, leave it out, and add it again with `weir validator add`", all, name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(p.Names))), nil
}
