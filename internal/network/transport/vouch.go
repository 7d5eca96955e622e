package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/network/wire"
)

// vouchProtocol, offered in the TLS handshake, brings one wire.Vouch in place of a link. Only the validator's
// own certificate may bring it. A token would not do, since an old disk may list one that has been removed.
const vouchProtocol = "weir-vouch/1"

// SendVouch gives an operator's word to the validator that runs on this host.
func SendVouch(ctx context.Context, cfg *config.Validator, vouch *wire.Vouch) (*wire.VouchAnswer, error) {
	tlsConfig, err := pki.PeerConfig(cfg.Name, cfg.PeerTLS)
	if err != nil {
		return nil, fmt.Errorf("peer_tls: %w", err)
	}
	tlsConfig.NextProtos = []string{vouchProtocol}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := (&tls.Dialer{Config: tlsConfig}).DialContext(ctx, "tcp", cfg.Listen.Peer)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	frame, err := appendFrame(nil, vouch)
	if err == nil {
		_, err = socket.Write(frame)
	}
	if err != nil {
		return nil, err
	}
	answer := new(wire.VouchAnswer)
	return answer, (&frameReader{from: socket}).read(answer)
}

func (t *Transport[M]) answerVouch(ctx context.Context, c *conn, from string) error {
	if from != t.options.Name {
		return fmt.Errorf("validator %q cannot vouch for this one", from)
	}
	own, err := t.tls.GetCertificate(nil)
	if err != nil {
		return err
	}
	if !own.Leaf.Equal(c.tls.ConnectionState().PeerCertificates[0]) { // an earlier one may be void
		return errors.New("a vouch came with another certificate than this validator's present one")
	}
	var vouch wire.Vouch
	if err := (&frameReader{from: c}).read(&vouch); err != nil {
		return err
	}
	frame, err := appendFrame(nil, t.options.Vouch(ctx, &vouch))
	_, sent := c.Write(frame)
	return errors.Join(err, sent)
}
