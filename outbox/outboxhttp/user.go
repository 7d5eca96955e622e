package outboxhttp

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/user"
	"slices"
	"strconv"
	"syscall"

	"github.com/weirlog/weir/api"
)

var errNoOwner = errors.New("no process of this machine holds the caller's socket")

// Users is who may use a token, beside the outbox's own user and root.
type Users struct {
	IDs []int
	// Groups admit their members, as the system's database of users lists them.
	Groups []int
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
		users.Groups = []int{int(file.Gid)}
	}
	return users, nil
}

func (u *Users) has(id int) bool {
	if id == 0 || id == os.Geteuid() || slices.Contains(u.IDs, id) {
		return true
	}
	found, err := user.LookupId(strconv.Itoa(id))
	if err != nil {
		return false
	}
	groups, _ := found.GroupIds() // if they cannot be listed, the refusal says what to do
	return slices.ContainsFunc(u.Groups, func(group int) bool { return slices.Contains(groups, strconv.Itoa(group)) })
}

// checkUser refuses a caller on loopback unless it runs as one of the users.
func (c caller) checkUser(users *Users) error {
	if c.trusted.Load() {
		return nil
	}
	id, err := socketOwner(c.RemoteAddr().(*net.TCPAddr).AddrPort(), c.LocalAddr().(*net.TCPAddr).AddrPort())
	switch {
	case errors.Is(err, errNoOwner):
		return api.Errorf(api.Unauthorized, "%v, so its user is unknown; start the outbox with --allow-user any to serve any caller that has the token", err)
	case err != nil:
		return api.Errorf(api.OverCapacity, "the outbox cannot tell which user is calling: %v", err)
	case !users.has(id):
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
