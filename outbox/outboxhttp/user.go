package outboxhttp

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/weirlog/weir/api"
)

var errNoOwner = errors.New("no process of this machine holds the caller's socket")

// Users is who may use a token, beside the outbox's own user and root.
type Users struct {
	IDs []int
	// Groups admit the users whom the system's database lists in one, or who run a process that has one.
	Groups []int
	// Unseen admits a user whose processes are hidden from this one, so that nothing tells their groups.
	Unseen bool
}

// ReadersOf returns the users whom a file's owner and mode let read it.
func ReadersOf(path string) (Users, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Users{}, err
	}
	file := info.Sys().(*syscall.Stat_t)
	users := Users{IDs: []int{int(file.Uid)}}
	if info.Mode().Perm()&0o040 != 0 {
		users.Groups, users.Unseen = []int{int(file.Gid)}, true
	}
	return users, nil
}

func (u *Users) has(id int) bool {
	if id == 0 || id == os.Geteuid() || slices.Contains(u.IDs, id) {
		return true
	}
	if len(u.Groups) == 0 {
		return false
	}
	admitted := func(group int) bool { return slices.Contains(u.Groups, group) }
	if slices.ContainsFunc(listedGroups(id), admitted) {
		return true
	}
	groups := heldGroups(id)
	return slices.ContainsFunc(groups, admitted) || u.Unseen && len(groups) == 0 && !seesAllProcesses()
}

// admissionLasts is how long a user's new connections go unchecked, since a check may take a look at every process.
const admissionLasts = 3 * time.Second

// admissions has an *admission for each user who has called.
type admissions struct{ of sync.Map }

type admission struct {
	// turn lets one of the user's connections make the check for all that wait.
	turn     chan struct{}
	passedAt time.Time
}

func (a *admissions) admit(id int, passes func(id int) bool) bool {
	stored, _ := a.of.LoadOrStore(id, &admission{turn: make(chan struct{}, 1)})
	user := stored.(*admission)
	user.turn <- struct{}{}
	defer func() { <-user.turn }()
	if time.Since(user.passedAt) < admissionLasts {
		return true
	}
	if !passes(id) {
		return false
	}
	user.passedAt = time.Now()
	return true
}

// checkUser refuses a caller on loopback unless it runs as one of the users.
func (c caller) checkUser(users *Users, admitted *admissions) error {
	if c.trusted.Load() {
		return nil
	}
	id, err := socketOwner(c.RemoteAddr().(*net.TCPAddr).AddrPort(), c.LocalAddr().(*net.TCPAddr).AddrPort())
	switch {
	case errors.Is(err, errNoOwner):
		return api.Errorf(api.Unauthorized, "%v, so its user is unknown; start the outbox with --allow-user any to serve any caller that has the token", err)
	case err != nil:
		return api.Errorf(api.OverCapacity, "the outbox cannot tell which user is calling: %v", err)
	}
	if !admitted.admit(id, users.has) {
		return api.Errorf(api.Unauthorized, "this token is for the users who may read its file, and user %d is calling; start the outbox with --allow-user %[1]d to serve it", id)
	}
	c.trusted.Store(true)
	return nil
}

// checkOwnersAreKnown asks about a listener of this process.
func checkOwnersAreKnown(listener netip.AddrPort) error {
	nobody := netip.IPv6Unspecified()
	if listener.Addr().Unmap().Is4() {
		nobody = netip.IPv4Unspecified()
	}
	id, err := socketOwner(listener, netip.AddrPortFrom(nobody, 0))
	if err == nil && id != os.Geteuid() {
		return errors.New("it names another user for the outbox's own socket")
	}
	return err
}
