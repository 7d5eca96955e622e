package api

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// PassLife is the furthest that a Pass may expire after a validator's time of day.
	PassLife = time.Hour

	passPrefix = "weir-pass."
	passDomain = "weir-read-v1\x00"
)

// FieldPass is the Field of the TimedOut that ends a read whose pass has expired. The validator is not at fault.
const FieldPass = "pass"

// Pass stands in for a token in a page or a tail, which then has only its gateway's records. Nothing else accepts it.
type Pass struct {
	Gateway string
	// KeyVersion names the key that signed, which must not be retired. Zero means 1.
	KeyVersion uint32
	// Expires is in seconds since 1970.
	Expires int64
	// Signature covers the bytes that Signed returns.
	Signature []byte
}

// Signed returns the bytes that the pass's signature covers.
func (p *Pass) Signed(log LogID) []byte {
	return binary.BigEndian.AppendUint64(appendWho([]byte(passDomain), log, p.Gateway), uint64(p.Expires))
}

// Bearer is the pass as it takes a token's place. Whoever has it can read the gateway's records until it expires.
func (p *Pass) Bearer() string {
	return fmt.Sprintf("%s%d.%d.%s.%s", passPrefix, max(p.KeyVersion, 1), p.Expires, base64.RawURLEncoding.EncodeToString(p.Signature), p.Gateway)
}

// IsPass reports whether a bearer is meant as a Pass, and not as a token.
func IsPass(bearer string) bool { return strings.HasPrefix(bearer, passPrefix) }

// ParsePass is the inverse of Bearer. Its error never quotes the text.
func ParsePass(bearer string) (Pass, error) {
	bad := func(problem string) (Pass, error) {
		return Pass{}, Errorf(Unauthorized, "a pass is %sVERSION.EXPIRES.SIGNATURE.GATEWAY, and this one's %s", passPrefix, problem)
	}
	fields := strings.SplitN(strings.TrimPrefix(bearer, passPrefix), ".", 4) // a name may have dots
	if !IsPass(bearer) || len(fields) != 4 {
		return bad("parts are not those")
	}
	version, err := strconv.ParseUint(fields[0], 10, 32)
	if err != nil {
		return bad("VERSION is no key's version")
	}
	expires, err := strconv.ParseUint(fields[1], 10, 62)
	if err != nil {
		return bad("EXPIRES is not in seconds since 1970")
	}
	signature, err := base64.RawURLEncoding.DecodeString(fields[2])
	if err != nil || len(signature) != SignatureBytes {
		return bad(fmt.Sprintf("SIGNATURE is not %d bytes in base64url with no padding", SignatureBytes))
	}
	if !ValidName(fields[3]) {
		return bad("GATEWAY is not " + NameRule)
	}
	return Pass{Gateway: fields[3], KeyVersion: uint32(version), Expires: int64(expires), Signature: signature}, nil
}

// CheckTime fails unless the pass may begin a read at a time.
func (p *Pass) CheckTime(now time.Time) error {
	if left := p.Expires - now.Unix(); left <= 0 || left > int64(PassLife/time.Second) {
		return Errorf(Unauthorized, "a pass must expire within the next hour, by this validator's time of %s, and this one is %d s from that; check the clocks",
			now.UTC().Format(time.RFC3339), left)
	}
	return nil
}
