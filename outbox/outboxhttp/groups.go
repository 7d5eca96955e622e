package outboxhttp

import (
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
)

// A socket names its user, but not the groups of its process. Those need not be in the database
// of users, since systemd, a container or a directory service can give others.

// listedGroups returns a user's groups from the system's database.
func listedGroups(id int) []int {
	found, err := user.LookupId(strconv.Itoa(id))
	if err != nil {
		return nil
	}
	groups, _ := found.GroupIds() // if they cannot be listed, the user's processes may tell
	return numbers(groups)
}

// heldGroups returns the groups of all of a user's processes that this one can see.
func heldGroups(id int) (groups []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/status") // which fails only for a bad pattern
	for _, path := range paths {
		status, err := os.ReadFile(path)
		if err != nil { // it has ended, or is hidden
			continue
		}
		field := func(name string) []int {
			_, rest, _ := strings.Cut(string(status), "\n"+name+":")
			line, _, _ := strings.Cut(rest, "\n")
			return numbers(strings.Fields(line))
		}
		// Each has the real, effective, saved and file system's number. A socket gets the last,
		// and only the real group cannot be borrowed by running a set-group-ID program.
		if uids, gids := field("Uid"), field("Gid"); len(uids) == 4 && len(gids) == 4 && uids[3] == id {
			groups = append(append(groups, gids[0]), field("Groups")...)
		}
	}
	return groups
}

func numbers(words []string) (parsed []int) {
	for _, word := range words {
		if n, err := strconv.Atoi(word); err == nil {
			parsed = append(parsed, n)
		}
	}
	return parsed
}
