package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/network/wire"
)

// inquiryProtocol, offered in the TLS handshake, asks for a validator's standing
// and nothing more. A link made to ask would replace that of the validator whose
// certificate is used.
const inquiryProtocol = "weir-standing/1"

// Inquire asks the validator at a peer address for its standing, with the named
// validator's certificate. It disturbs no link. The error is wire.ErrNoStanding
// unless the address is out of reach, or what answers there is no validator.
func Inquire(ctx context.Context, name string, files config.PeerTLS, address string) (wire.Standing, error) {
	tlsConfig, err := pki.PeerConfig(name, files)
	if err != nil {
		return wire.Standing{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return wire.Standing{}, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })

	// Any peer certificate shows that a validator runs, whoever signed it.
	asking, isValidator := withInquiries(tlsConfig), false
	asking.VerifyConnection = func(state tls.ConnectionState) error {
		_, notPeer := pki.PeerName(state.PeerCertificates[0])
		isValidator = notPeer == nil
		return tlsConfig.VerifyConnection(state)
	}
	standing, err := readStanding(tls.Client(socket, asking))
	switch {
	case err != nil && ctx.Err() != nil:
		err = fmt.Errorf("%w: it took the connection and then was silent, as a paused validator is", wire.ErrNoStanding)
	case err != nil && isValidator:
		err = fmt.Errorf("%w: %w", wire.ErrNoStanding, err)
	}
	return standing, err
}

func readStanding(c *tls.Conn) (standing wire.Standing, err error) {
	if err := c.Handshake(); err != nil {
		return standing, err
	}
	err = binary.Read(c, binary.BigEndian, &standing)
	return standing, err
}

func withInquiries(base *tls.Config) *tls.Config {
	with := base.Clone()
	with.NextProtos = []string{inquiryProtocol}
	return with
}

func isInquiry(c *tls.Conn) bool { return c.ConnectionState().NegotiatedProtocol == inquiryProtocol }

func (t *Transport[M]) tlsServer(socket net.Conn, base *tls.Config) *tls.Conn {
	offered := base.Clone()
	if t.options.Standing != nil {
		offered.NextProtos = append(offered.NextProtos, inquiryProtocol)
	}
	if t.options.Vouch != nil {
		offered.NextProtos = append(offered.NextProtos, vouchProtocol)
	}
	return tls.Server(socket, offered)
}

func (t *Transport[M]) answerInquiry(ctx context.Context, c *conn) error {
	return binary.Write(c, binary.BigEndian, t.options.Standing(ctx))
}
