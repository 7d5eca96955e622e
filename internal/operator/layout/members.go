package layout

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/weirlog/weir/internal/config"
)

// Members lists the present validators, each at its present host. The founders come first.
func (f *Folder) Members() []Member {
	return slices.DeleteFunc(f.EveryMember(), func(m Member) bool { return slices.Contains(f.state.Removed, m.Name) })
}

// EveryMember is Members with those that were removed.
func (f *Folder) EveryMember() []Member {
	members := slices.Clone(f.state.Plan.Members)
	for _, m := range f.state.Added {
		members = withMember(members, m)
	}
	return members
}

func named(name string) func(Member) bool { return func(m Member) bool { return m.Name == name } }

func withMember(members []Member, m Member) []Member {
	if i := slices.IndexFunc(members, named(m.Name)); i >= 0 {
		return slices.Replace(members, i, i+1, m)
	}
	return append(members, m)
}

func (f *Folder) place(m Member) {
	f.state.Added = withMember(f.state.Added, m)
	f.state.Removed = slices.DeleteFunc(f.state.Removed, func(name string) bool { return name == m.Name })
}

// noteMoves reads the host that each validator names in its own file, which may have left this folder.
func (f *Folder) noteMoves() {
	for _, m := range f.EveryMember() {
		var own config.Validator
		if config.IsLoopback(m.Host) || config.DecodeYAML(f.ConfigPath(m.Name), &own) != nil {
			continue
		}
		if host, _, err := net.SplitHostPort(own.Peers[m.Name]); err == nil && host != m.Host && checkHost(host) == nil && !config.IsLoopback(host) {
			m.Host = host
			m.HTTPPort, m.GRPCPort, m.PeerPort = cmp.Or(portOf(own.Listen.HTTP), m.HTTPPort), portOf(own.Listen.GRPC), portOf(own.Peers[m.Name])
			f.state.Added = withMember(f.state.Added, m)
		}
	}
}

// portOf is zero for an empty address.
func portOf(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return port
}

// Add lays out validators that join after the founding, and lists them in every configuration and the profile.
func (f *Folder) Add(members ...Member) error {
	var added []Member
	for _, m := range members {
		if !slices.Contains(f.Members(), m) {
			added = append(added, m)
		}
	}
	if err := f.state.Plan.check(slices.Concat(f.Members(), added)); err != nil {
		return err
	}
	for _, m := range added {
		if slices.Contains(f.state.Removed, m.Name) {
			if err := errors.Join(f.prepareReturn(m), f.discardFiles(m)); err != nil {
				return err
			}
		}
	}
	for _, m := range added {
		f.place(m)
	}
	if err := f.save(); err != nil {
		return err
	}
	if err := f.complete(); err != nil {
		return err
	}
	for _, m := range f.Members() {
		if err := listPeers(f.ConfigPath(m.Name), members); err != nil {
			return err
		}
	}
	if err := f.writeBrowserCA(); err != nil {
		return err
	}
	var profile config.Profile
	if err := config.DecodeYAML(f.ProfilePath(), &profile); err != nil {
		return err
	}
	return f.writeProfile(profile, members)
}

// discardFiles is for a name that returns. Its keys may have leaked, and its configuration is for its former place.
func (f *Folder) discardFiles(m Member) error {
	names := []string{peerPair.key, clientPair.key}
	if !slices.Contains(f.EveryMember(), m) {
		names = append(names, ConfigFile)
	}
	for _, name := range names {
		if err := os.Remove(filepath.Join(f.ValidatorDir(m.Name), name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Has reports whether the validator is or was a member.
func (f *Folder) Has(name string) bool { return slices.ContainsFunc(f.EveryMember(), named(name)) }

// Remove frees a validator's name and ports, takes it out of the others' peers, and issues it no more keys.
func (f *Folder) Remove(name string) error {
	if !f.Has(name) {
		return fmt.Errorf("%s holds no validator %q", f.dir, name)
	}
	if len(slices.DeleteFunc(f.Members(), named(name))) == 0 {
		return fmt.Errorf("%s is the only validator in %s", name, f.dir)
	}
	f.state.Removed = appendNew(f.state.Removed, name)
	if err := f.save(); err != nil {
		return err
	}
	for _, m := range f.Members() {
		if err := unlistPeer(f.ConfigPath(m.Name), name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Readmit undoes Remove, for a validator that returns at a peer address.
func (f *Folder) Readmit(name, address string) error {
	all := f.EveryMember()
	i := slices.IndexFunc(all, named(name))
	if i < 0 || !slices.Contains(f.state.Removed, name) {
		return nil
	}
	if host, _, _ := net.SplitHostPort(address); !strings.EqualFold(host, all[i].Host) && !config.IsLoopback(all[i].Host) {
		return fmt.Errorf("it has %s at %s; put the new address in `peers` of %s, and repeat this command", name, all[i].Host, f.ConfigPath(name))
	}
	if err := f.prepareReturn(all[i]); err != nil {
		return err
	}
	f.place(all[i])
	members := f.Members()
	if err := f.state.Plan.check(members); err != nil {
		return err
	}
	if err := f.save(); err != nil {
		return err
	}
	returned := members[slices.IndexFunc(members, named(name))]
	for _, m := range members {
		if err := listPeers(f.ConfigPath(m.Name), []Member{returned}); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
