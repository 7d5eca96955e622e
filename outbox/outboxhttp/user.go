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
}

// ReadersOf returns the users whom a file's owner, mode and access list let read it.
func ReadersOf(path string) (Users, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Users{}, err
	}
	file := info.Sys().(*syscall.Stat_t)
	var users Users
	if info.Mode().Perm()&0o040 != 0 {
		users, err = sharedWith(path, int(file.Gid))
	}
	users.IDs = slices.Insert(users.IDs, 0, int(file.Uid))
	return users, err
}

func (u *Users) has(id int) bool {
	if id == 0 || id == os.Geteuid() || slices.Contains(u.IDs, id) {
		return true
	}
	if len(u.Groups) == 0 {
		return false
	}
	admitted := func(group int) bool { return slices.Contains(u.Groups, group) }
	return slices.ContainsFunc(listedGroups(id), admitted) || slices.ContainsFunc(heldGroups(id), admitted)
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
		return api.Errorf(api.Unauthorized, "this token is for the users who may read its file, and nothing that the outbox can see shows that user %d may; "+
			"start the outbox with --allow-user %[1]d to serve it", id)
	}
	c.trusted.Store(true)
	return nil
}

// checkOwnersAreKnown asks about a new listener at an address, since the one that serves may be a supervisor's.
func checkOwnersAreKnown(at netip.Addr) error {
	probe, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(at, 0)))
	if err != nil {
		return err
	}
	defer probe.Close()
	listener := probe.Addr().(*net.TCPAddr).AddrPort() //nolint:errcheck // a TCP listener has no other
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
