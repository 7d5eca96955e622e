//go:build !linux

package wan

import "errors"

func socketsTo(int) ([]socket, error) {
	return nil, errors.New("only on Linux can the bytes between regions be counted or capped")
}

func socketsOf(int) []uint32 { return nil }
