package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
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
// validator's certificate. It disturbs no link.
func Inquire(ctx context.Context, name string, files config.PeerTLS, address string) (wire.Standing, error) {
	tlsConfig, err := pki.PeerConfig(name, files)
	if err != nil {
		return wire.Standing{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dialled, err := (&tls.Dialer{Config: withInquiries(tlsConfig)}).DialContext(ctx, "tcp", address)
	if err != nil {
		return wire.Standing{}, err
	}
	context.AfterFunc(ctx, func() { dialled.Close() })
	if !isInquiry(dialled.(*tls.Conn)) {
		return wire.Standing{}, wire.ErrNoStanding
	}
	var standing wire.Standing
	err = binary.Read(dialled, binary.BigEndian, &standing)
	return standing, err
}

func withInquiries(base *tls.Config) *tls.Config {
	with := base.Clone()
	with.NextProtos = []string{inquiryProtocol}
	return with
}

func isInquiry(c *tls.Conn) bool { return c.ConnectionState().NegotiatedProtocol == inquiryProtocol }

func (t *Transport[M]) tlsServer(socket net.Conn, base *tls.Config) *tls.Conn {
	if t.options.Standing == nil {
		return tls.Server(socket, base)
	}
	return tls.Server(socket, withInquiries(base))
}

func (t *Transport[M]) answerInquiry(ctx context.Context, c *conn) error {
	return binary.Write(c, binary.BigEndian, t.options.Standing(ctx))
}
