package config

import (
	"fmt"
	"strings"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

// Profile tells the operator's commands where a cluster is and how to talk to it.
type Profile struct {
	// Endpoints are the base URLs of validators or proxies, with no final slash.
	Endpoints []string `yaml:"endpoints"`
	// GRPC lists the host:port of each gRPC port.
	GRPC []string `yaml:"grpc,omitempty"`
	// CA is a PEM file that vouches for the endpoints. Empty means the system's.
	CA    string `yaml:"ca,omitempty"`
	Token string `yaml:"token,omitempty"`
	// LogID is the only log that the commands talk to. `weir found` fills it in.
	LogID string `yaml:"log_id,omitempty"`
}

// Log returns the LogID of a loaded profile, which is zero if it has none.
func (p *Profile) Log() api.LogID {
	log, _ := uuid.Parse(p.LogID)
	return log
}

// LoadProfile reads and checks a profile, and makes its CA's path absolute.
func LoadProfile(path string) (*Profile, error) {
	p := new(Profile)
	lines, err := decodeFile(path, p)
	if err != nil {
		return nil, err
	}
	if err := p.check(lines); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	p.Token = strings.TrimSpace(p.Token)
	if err := resolve(path, &p.CA); err != nil {
		return nil, err
	}
	return p, nil
}

// check also drops the endpoints' final slashes.
func (p *Profile) check(lines keyLines) error {
	if len(p.Endpoints) == 0 {
		return lines.errorf("endpoints", "missing; list at least one URL, such as [https://host:7401]")
	}
	for i, text := range p.Endpoints {
		base, ok := endpoint.ParseURL(text)
		if !ok {
			return lines.errorf("endpoints", "want a URL such as https://host:7401, found %q", text)
		}
		p.Endpoints[i] = base
	}
	if p.LogID != "" && uuid.Validate(p.LogID) != nil {
		return lines.errorf("log_id", "want the UUID that `weir status` shows, found %q", p.LogID)
	}
	for _, address := range p.GRPC {
		if err := CheckDialAddress(address); err != nil {
			return lines.errorf("grpc", "%w", err)
		}
	}
	return nil
}
