//go:build !linux

package outboxhttp

import (
	"errors"
	"net/netip"
)

func socketOwner(_, _ netip.AddrPort) (int, error) { return 0, errors.ErrUnsupported }

func sharedWith(_ string, group int) (Users, error) { return Users{Groups: []int{group}}, nil }
