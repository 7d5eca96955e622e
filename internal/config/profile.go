package config

import (
	"fmt"
	"net/url"
	"strings"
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
	for i, endpoint := range p.Endpoints {
		p.Endpoints[i] = strings.TrimRight(endpoint, "/")
	}
	p.Token = strings.TrimSpace(p.Token)
	if err := resolve(path, &p.CA); err != nil {
		return nil, err
	}
	return p, nil
}

func (p *Profile) check(lines keyLines) error {
	if len(p.Endpoints) == 0 {
		return lines.errorf("endpoints", "missing; list at least one URL, such as [https://host:7401]")
	}
	for _, endpoint := range p.Endpoints {
		u, err := url.Parse(endpoint)
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			return lines.errorf("endpoints", "want a URL such as https://host:7401, found %q", endpoint)
		}
	}
	for _, address := range p.GRPC {
		if err := CheckDialAddress(address); err != nil {
			return lines.errorf("grpc", "%w", err)
		}
	}
	return nil
}
