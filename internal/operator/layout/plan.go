package layout

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

const (
	// DefaultPort is the HTTP port. gRPC and the peer port follow it.
	DefaultPort = 7401
	// portStride separates validators that share a host.
	portStride = 10
	maxPort    = 65535
)

// Plan is what the operator chose for a cluster.
type Plan struct {
	// Members are the founders.
	Members []Member `yaml:"members"`
	// Data holds a folder for each validator. Empty means beside its weir.yaml.
	Data string `yaml:"data,omitempty"`
	// NoClientTLS serves plain text on the client ports.
	NoClientTLS bool `yaml:"no_client_tls,omitempty"`
	// AlsoHosts go into every client-port certificate, such as a proxy's name.
	AlsoHosts []string    `yaml:"also_hosts,omitempty"`
	Lab       *config.Lab `yaml:"lab,omitempty"`
	Drill     bool        `yaml:"drill,omitempty"`
}

// Member is one validator's place. A zero GRPCPort turns gRPC off.
type Member struct {
	Name     string `yaml:"name"`
	Region   string `yaml:"region,omitempty"`
	Host     string `yaml:"host"`
	HTTPPort int    `yaml:"http_port"`
	GRPCPort int    `yaml:"grpc_port,omitempty"`
	PeerPort int    `yaml:"peer_port"`
}

// HTTPAddress is where clients reach m over HTTP.
func (m Member) HTTPAddress() string { return joinAddress(m.Host, m.HTTPPort) }

// GRPCAddress is where clients reach m over gRPC, or empty.
func (m Member) GRPCAddress() string { return joinAddress(m.Host, m.GRPCPort) }

// PeerAddress is where other validators reach m.
func (m Member) PeerAddress() string { return joinAddress(m.Host, m.PeerPort) }

func joinAddress(host string, port int) string {
	if port == 0 {
		return ""
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

// listen binds every interface, since the name by which others know a host need
// not be one of its own addresses. A loopback member stays on loopback.
func (m Member) listen() config.Listen {
	host := ""
	if config.IsLoopback(m.Host) {
		host = m.Host
	}
	return config.Listen{HTTP: joinAddress(host, m.HTTPPort), GRPC: joinAddress(host, m.GRPCPort), Peer: joinAddress(host, m.PeerPort)}
}

// sharedPort returns a port that both members want on one host, or zero.
func (m Member) sharedPort(other Member) int {
	for _, port := range []int{m.HTTPPort, m.GRPCPort, m.PeerPort} {
		if m.Host == other.Host && port != 0 && slices.Contains([]int{other.HTTPPort, other.GRPCPort, other.PeerPort}, port) {
			return port
		}
	}
	return 0
}

func (m Member) withPorts(first int) Member {
	m.HTTPPort, m.GRPCPort, m.PeerPort = first, first+1, first+2
	return m
}

// ParseMembers reads [REGION/]NAME=HOST[:PORT] arguments. With no port, a
// member gets the first ports on its host that neither existing nor an earlier
// argument has.
func ParseMembers(args []string, existing []Member) ([]Member, error) {
	var members []Member
	for _, arg := range args {
		m, err := parseMember(arg, existing, members)
		if err != nil {
			return nil, fmt.Errorf("%q: %w", arg, err)
		}
		if region, name, hasRegion := strings.Cut(m.Name, "/"); hasRegion && strings.Trim(region, ".") != "" {
			m.Region, m.Name = region, name
		}
		members = append(members, m)
	}
	return members, nil
}

func parseMember(arg string, existing, earlier []Member) (Member, error) {
	name, place, ok := strings.Cut(arg, "=")
	if !ok {
		return Member{}, errors.New("want NAME=HOST or NAME=HOST:PORT, such as v1=10.0.0.1")
	}
	if strings.Contains(place, "/") {
		return Member{}, errors.New("give a host with no scheme or path")
	}
	place = strings.ToLower(place)
	if host, port, err := net.SplitHostPort(place); err == nil {
		first, err := strconv.Atoi(port)
		if err != nil || first < 1 || first+2 > maxPort {
			return Member{}, fmt.Errorf("want a port from 1 to %d, found %q", maxPort-2, port)
		}
		return Member{Name: name, Host: host}.withPorts(first), nil
	}
	m := Member{Name: name, Host: strings.Trim(place, "[]")}.withPorts(DefaultPort)
	isInTheWay := func(other Member) bool { return other.Name != path.Base(name) && m.sharedPort(other) != 0 }
	// Where each validator has a host of its own, only the usual ports are open.
	if i := slices.IndexFunc(existing, isInTheWay); i >= 0 && !config.IsLoopback(m.Host) && !slices.ContainsFunc(existing, func(e Member) bool { return e.HTTPPort != DefaultPort }) {
		return Member{}, fmt.Errorf("%s has the usual ports of that host; if it was removed, run `weir init --remove %[1]s` first, and otherwise name another port, as in %s=%s",
			existing[i].Name, name, joinAddress(m.Host, DefaultPort+portStride))
	}
	for slices.ContainsFunc(slices.Concat(existing, earlier), isInTheWay) {
		m = m.withPorts(m.HTTPPort + portStride)
	}
	return m, nil
}

func checkHost(host string) error {
	// A certificate can hold neither a zone nor a final dot.
	if ip, _ := netip.ParseAddr(host); config.ValidHost(host) && !ip.IsUnspecified() && ip.Zone() == "" && !strings.HasSuffix(host, ".") {
		return nil
	}
	return fmt.Errorf("%q is not a host name or an IP address at which others can reach it", host)
}

func (p *Plan) check(members []Member) error {
	if len(members) == 0 {
		return errors.New("a cluster needs at least one validator")
	}
	for _, host := range p.AlsoHosts {
		if err := checkHost(strings.TrimPrefix(host, "*.")); err != nil {
			return err
		}
	}
	if p.Lab != nil && !(p.Lab.Sync >= 0 && p.Lab.MiBPerSecond >= 0 && p.Lab.Delay >= 0) {
		return errors.New("a lab's sync time, disk rate and delay cannot be below zero")
	}
	for i, m := range members {
		if err := m.check(members[:i]); err != nil {
			return fmt.Errorf("validator %q: %w", m.Name, err)
		}
	}
	return nil
}

func (m Member) check(earlier []Member) error {
	if !api.ValidName(m.Name) {
		return errors.New("a name is " + api.NameRule)
	}
	if m.Region != "" && !api.ValidName(m.Region) {
		return errors.New("a region is " + api.NameRule)
	}
	// Names become folders, and some file systems ignore case.
	if strings.ContainsAny(m.Name[:1], ".-") || slices.Contains([]string{authorityDir, ProfileFile, MerchantProfileFile, bundleFile, browserCAFile}, strings.ToLower(m.Name)) {
		return errors.New("that name cannot be a folder here; choose another")
	}
	if err := checkHost(m.Host); err != nil {
		return err
	}
	for _, other := range earlier {
		if strings.EqualFold(m.Name, other.Name) {
			return fmt.Errorf("the name is taken by the validator at %s", other.HTTPAddress())
		}
		if port := m.sharedPort(other); port != 0 {
			return fmt.Errorf("%s is taken by %s; each validator needs three ports in a row", joinAddress(m.Host, port), other.Name)
		}
		if config.IsLoopback(m.Host) != config.IsLoopback(other.Host) {
			return fmt.Errorf("%s and %s (%s) cannot reach each other, as only one is a loopback address", m.Host, other.Host, other.Name)
		}
	}
	return nil
}
