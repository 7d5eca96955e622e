package config

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
)

// What Load gives the keys that a file leaves out.
const (
	DefaultConnections   = 16_384
	DefaultBufferedBytes = 256 << 20
	DefaultReaders       = 1024
	defaultLogLevel      = "info"
)

const (
	maxTargetDelay = time.Second
	// minBufferedBytes fits the largest request while it is being parsed.
	minBufferedBytes = 4 * api.MaxRequestBytes
)

// Load reads and checks a validator's file, fills in defaults and makes its
// paths absolute. It opens none of the files that it names.
func Load(path string) (*Validator, error) {
	v := new(Validator)
	lines, err := decodeFile(path, v)
	if err != nil {
		return nil, err
	}
	v.File = path
	v.Limits.Connections = cmp.Or(v.Limits.Connections, DefaultConnections)
	v.Limits.BufferedBytes = cmp.Or(v.Limits.BufferedBytes, DefaultBufferedBytes)
	v.Limits.Readers = cmp.Or(v.Limits.Readers, DefaultReaders)
	v.LogLevel = cmp.Or(v.LogLevel, defaultLogLevel)
	v.FoundingTokenSHA256 = strings.ToLower(v.FoundingTokenSHA256)

	err = cmp.Or(v.checkRequired(lines), v.checkAddresses(lines), v.checkClientTLS(lines), v.checkTuning(lines))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	paths := []*string{&v.Data, &v.RuntimeDir, &v.ArchiveIdentity, &v.PeerTLS.CA, &v.PeerTLS.Cert, &v.PeerTLS.Key, &v.ClientTLS.Cert, &v.ClientTLS.Key}
	if v.Lab != nil {
		paths = append(paths, &v.Lab.Journal)
	}
	if err := resolve(path, paths...); err != nil {
		return nil, err
	}
	if v.Lab != nil {
		v.Lab.Journal = cmp.Or(v.Lab.Journal, filepath.Clean(v.Data)+".journal")
	}
	return v, nil
}

// resolve makes paths absolute, starting from the folder that holds file.
func resolve(file string, paths ...*string) error {
	folder, err := filepath.Abs(filepath.Dir(file))
	if err != nil {
		return err
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(folder, *path)
		}
	}
	return nil
}

// Level is the least severe level to log.
func (v *Validator) Level() slog.Level { return logLevels[v.LogLevel] }

var logLevels = map[string]slog.Level{
	"debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "error": slog.LevelError,
}

func (v *Validator) checkRequired(lines keyLines) error {
	for _, required := range []struct{ key, value, what string }{
		{"name", v.Name, "this validator's name"},
		{"data", v.Data, "the folder for the log"},
		{"listen.http", v.Listen.HTTP, "the address for clients, such as 127.0.0.1:7401"},
		{"listen.peer", v.Listen.Peer, "the address for other validators, such as :7403"},
		{"peer_tls.ca", v.PeerTLS.CA, "the ca.crt that `weir init` wrote"},
		{"peer_tls.cert", v.PeerTLS.Cert, "the peer.crt that `weir init` wrote"},
		{"peer_tls.key", v.PeerTLS.Key, "the peer.key that `weir init` wrote"},
		{"founding_token_sha256", v.FoundingTokenSHA256, "the value that `weir init` gave every validator"},
	} {
		if required.value == "" {
			return lines.errorf(required.key, "missing; set it to %s", required.what)
		}
	}
	if err := checkFolderIn(filepath.Dir(v.File), v.Data); err != nil {
		return lines.errorf("data", "%v", err)
	}
	if err := checkFolderIn(filepath.Dir(v.File), v.RuntimeDir); err != nil && v.RuntimeDir != "" {
		return lines.errorf("runtime_dir", "%v", err)
	}
	if !api.ValidName(v.Name) {
		return lines.errorf("name", "%q is not %s", v.Name, api.NameRule)
	}
	if hash, err := hex.DecodeString(v.FoundingTokenSHA256); err != nil || len(hash) != sha256.Size {
		return lines.errorf("founding_token_sha256", "want 64 hex digits: the token's SHA-256, not the token")
	}
	return nil
}

func (v *Validator) checkAddresses(lines keyLines) error {
	taken := map[string]string{}
	for _, listen := range [][2]string{{"listen.http", v.Listen.HTTP}, {"listen.grpc", v.Listen.GRPC}, {"listen.peer", v.Listen.Peer}, {"listen.kafka", v.Listen.Kafka}} {
		key, address := listen[0], listen[1]
		if address == "" {
			continue
		}
		if _, err := splitAddress(address); err != nil {
			return lines.errorf(key, "%w", err)
		}
		if other, ok := taken[address]; ok {
			return lines.errorf(key, "%s is already used by %s; choose another port", address, other)
		}
		taken[address] = key
	}

	if _, ok := v.Peers[v.Name]; !ok {
		return lines.errorf("peers", "this validator, %q, is not listed; add it with the address at which the others reach it", v.Name)
	}
	if v.TrustOwnDisk && !v.isLocal() {
		return lines.errorf("trust_own_disk", "lets one snapshot erase acknowledged writes, so it is only for a trial such as `weir dev`, "+
			"with loopback addresses alone under listen and peers; take it out")
	}
	clear(taken)
	for _, name := range slices.Sorted(maps.Keys(v.Peers)) {
		key, address := "peers."+name, v.Peers[name]
		if !api.ValidName(name) {
			return lines.errorf("peers", "%q is not %s", name, api.NameRule)
		}
		if err := CheckDialAddress(address); err != nil {
			return lines.errorf(key, "%w", err)
		}
		if other, ok := taken[address]; ok {
			return lines.errorf(key, "%s is already the address of %s", address, other)
		}
		taken[address] = name
	}
	for _, name := range slices.Sorted(maps.Keys(v.Regions)) {
		if !api.ValidName(v.Regions[name]) {
			return lines.errorf("regions."+name, "%q is not %s", v.Regions[name], api.NameRule)
		}
	}
	return nil
}

// isLocal reports whether the cluster and its clients are all on this machine.
func (v *Validator) isLocal() bool {
	addresses := slices.AppendSeq([]string{v.Listen.HTTP, v.Listen.GRPC, v.Listen.Kafka, v.Listen.Peer}, maps.Values(v.Peers))
	return !slices.ContainsFunc(addresses, func(address string) bool { return address != "" && !listensLocally(address) })
}

func (v *Validator) checkClientTLS(lines keyLines) error {
	switch c := v.ClientTLS; {
	case c.Off && (c.Cert != "" || c.Key != ""):
		return lines.errorf("client_tls.off", "cannot go with cert and key; remove one or the other")
	case (c.Cert == "") != (c.Key == ""):
		return lines.errorf("client_tls", "needs both cert and key")
	case c.Off || c.Cert != "":
		return nil
	}
	const plain = "%s is not a loopback address, so tokens would cross the network in plain text; " +
		"set client_tls.cert and client_tls.key, or `client_tls: {off: true}` behind a proxy on a trusted network"
	if !listensLocally(v.Listen.HTTP) {
		return lines.errorf("listen.http", plain, v.Listen.HTTP)
	}
	if v.Listen.GRPC != "" && !listensLocally(v.Listen.GRPC) {
		return lines.errorf("listen.grpc", plain, v.Listen.GRPC)
	}
	if v.Listen.Kafka != "" && !listensLocally(v.Listen.Kafka) {
		return lines.errorf("listen.kafka", plain, v.Listen.Kafka)
	}
	return nil
}

func (v *Validator) checkTuning(lines keyLines) error {
	if _, ok := logLevels[v.LogLevel]; !ok {
		return lines.errorf("log_level", "want debug, info, warn or error, found %q", v.LogLevel)
	}
	if v.TargetDelay != 0 && (v.TargetDelay < time.Millisecond || v.TargetDelay > maxTargetDelay) {
		return lines.errorf("target_delay", "want 1ms to %v, found %v", maxTargetDelay, v.TargetDelay)
	}
	if v.Limits.BufferedBytes < minBufferedBytes {
		return lines.errorf("limits.buffered_bytes", "want at least %d, to fit the largest request", minBufferedBytes)
	}
	lab := cmp.Or(v.Lab, &Lab{})
	for _, amount := range []struct {
		key string
		ok  bool
	}{
		{"limits.connections", v.Limits.Connections > 0},
		{"limits.readers", v.Limits.Readers > 0},
		{"lab.sync", lab.Sync >= 0},
		{"lab.mib_per_s", lab.MiBPerSecond >= 0},
		{"lab.syncs_per_s", lab.SyncsPerSecond >= 0},
		{"lab.cap_mib_per_s", lab.CapMiBPerSecond >= 0},
		{"lab.sync_bytes", lab.SyncBytes >= 0},
		{"lab.delay", lab.Delay >= 0},
		{"lab.peer_delays", slices.Min(slices.AppendSeq([]time.Duration{0}, maps.Values(lab.PeerDelays))) >= 0},
		{"lab.mbit_per_s", lab.MbitPerSecond >= 0},
		{"lab.segment_bytes", lab.SegmentBytes >= 0},
		{"lab.index_span", lab.IndexSpan >= 0},
		{"lab.outbox_turn", lab.OutboxTurn >= 0},
	} {
		if !amount.ok {
			return lines.errorf(amount.key, "cannot be below zero")
		}
	}
	return nil
}

// CheckDialAddress reports why another machine could not dial address.
func CheckDialAddress(address string) error {
	host, err := splitAddress(address)
	if err != nil {
		return err
	}
	if ip, err := netip.ParseAddr(host); host == "" || err == nil && ip.IsUnspecified() {
		return fmt.Errorf("%q names no host; give the name or address that other machines use", address)
	}
	return nil
}

// splitAddress checks a host:port and returns the host, which may be empty.
func splitAddress(address string) (host string, err error) {
	if strings.Contains(address, "/") {
		return "", errors.New("want host:port, with no scheme or path")
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("want host:port, with an IPv6 address in brackets, found %q", address)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return "", fmt.Errorf("want a port from 1 to 65535, found %q", port)
	}
	if host != "" && !ValidHost(host) {
		return "", fmt.Errorf("%q is not a host name or an IP address", host)
	}
	return host, nil
}

var (
	hostName   = regexp.MustCompile(`^\w[\w-]*(\.[\w-]+)*\.?$`)
	mistypedIP = regexp.MustCompile(`^\d+(\.\d*)+$`)
)

// ValidHost reports whether host has the form of a name or of an IP address.
func ValidHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || hostName.MatchString(host) && !mistypedIP.MatchString(host)
}

func listensLocally(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return IsLoopback(host)
}

// IsLoopback reports whether only this machine can reach host.
func IsLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}
