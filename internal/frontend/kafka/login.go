package kafka

import (
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
)

const mechanism = "PLAIN"

type loginStep int

const (
	awaitsHandshake loginStep = iota
	awaitsBareToken           // after version 0 of the handshake, the token comes in a frame with no header
	awaitsToken
	loggedIn
)

// identity is what a login says of its client. The protocol has no other place for an epoch or a move.
type identity struct {
	token string
	// move is the last api.ShardStatus.Moved from before the client began.
	move uint64
	// epoch is as in api.Claim.
	epoch uint64
}

// identityOf takes a user name such as epoch:NUMBER,move:NUMBER, of which either part may be left out. Any other says nothing.
func identityOf(user, token string) identity {
	who := identity{token: token}
	for part := range strings.SplitSeq(user, ",") {
		switch key, value, _ := strings.Cut(part, ":"); key {
		case "epoch":
			who.epoch, _ = strconv.ParseUint(value, 10, 64) // or else a restored log refuses it, and says what to give
		case "move":
			who.move, _ = strconv.ParseUint(value, 10, 64) // likewise for a moved group
		}
	}
	return who
}

var errLoginOrder = errors.New("the client's SASL requests are out of order")

func (c *conn) handshake(r *kmsg.SASLHandshakeRequest) (kmsg.Response, error) {
	// Only a current validator can judge every token. Once that is sent, kafkajs takes a closed connection for a refusal.
	if err := c.svc.Await(c.running, 0); err != nil {
		return nil, err
	}
	response := &kmsg.SASLHandshakeResponse{Version: r.Version, SupportedMechanisms: []string{mechanism}}
	switch {
	case c.login != awaitsHandshake:
		return nil, errLoginOrder
	case r.Mechanism != mechanism:
		response.ErrorCode = unsupportedSASLMechanism
		return response, errNoLogin
	case r.Version == 0:
		c.login, c.bareToken = awaitsBareToken, true
	default:
		c.login = awaitsToken
	}
	return response, nil
}

func (c *conn) authenticate(r *kmsg.SASLAuthenticateRequest) (kmsg.Response, error) {
	if c.login != awaitsToken {
		return nil, errLoginOrder
	}
	response := &kmsg.SASLAuthenticateResponse{Version: r.Version}
	err := c.logIn(r.SASLAuthBytes)
	if api.ReasonOf(err) == api.Unauthorized || api.ReasonOf(err) == api.Forbidden {
		response.ErrorCode, response.ErrorMessage = saslAuthenticationFailed, new("the password must be a Weir token that may read")
	} else if err != nil {
		return nil, err // clients give up on a failed login, but most try another validator after a closed connection
	}
	return response, err
}

func (c *conn) takeBareToken(frame io.Reader) error {
	message, err := io.ReadAll(frame)
	if err == nil {
		err = c.logIn(message)
	}
	if err != nil {
		return err
	}
	return c.send(make([]byte, 4)) // an empty frame
}

// logIn takes the message of RFC 4616, whose user name gives no rights.
func (c *conn) logIn(message []byte) error {
	if parts := strings.Split(string(message), "\x00"); len(parts) == 3 {
		c.identity = identityOf(parts[1], parts[2])
	}
	err := c.svc.Authorize(c.token, api.RoleRead)
	if err == nil {
		c.login = loggedIn
		c.socket.Standing.Prove()
	}
	return err
}
