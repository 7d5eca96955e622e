package client

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/weirlog/weir/api"
)

// Key is one of a gateway's signing keys.
type Key struct {
	// Gateway is the name that the key is registered under.
	Gateway string
	// Version is 1 for a gateway's first key, and rises with each rotation.
	// Zero means 1.
	Version uint32
	// Scheme is api.Ed25519 if empty.
	Scheme api.Scheme
	Secret [api.KeyBytes]byte
	// SignsOrder makes the signatures of ordered calls cover their order, so that no proxy can change it. It is off
	// by default, since the gateway must be allowed bundles. Set it if ordered writes pass a proxy or an edge that
	// you do not trust. journal/signed-order.md has the reasons. In a key file it is the line "Order: signed".
	SignsOrder bool
}

// The PEM types of a key file.
const (
	pemEd25519   = "PRIVATE KEY"
	pemSynthetic = "WEIR SYNTHETIC KEY"
)

const signedOrder = "signed"

// GenerateKey returns a new Ed25519 key that names no gateway yet.
func GenerateKey() Key {
	key := Key{Scheme: api.Ed25519}
	rand.Read(key.Secret[:])
	return key
}

func (k Key) signer() api.Signer { return api.NewSigner(k.Scheme, k.Secret) }

// PublicKey returns the bytes to register with the cluster.
func (k Key) PublicKey() []byte {
	public := k.signer().PublicKey()
	return public[:]
}

// Sign returns a write as the API takes it, for sending by other means than a Gateway.
func (k Key) Sign(log api.LogID, id api.ID, payload []byte) api.Write {
	return k.sign(log, k.unsigned(id, payload, false))
}

// SignVoid is Sign for a void.
func (k Key) SignVoid(log api.LogID, id api.ID) api.Write {
	return k.sign(log, k.unsigned(id, nil, true))
}

func (k Key) sign(log api.LogID, w api.Write) api.Write {
	w.Signature = signatureOf(k.signer(), log, &w)
	return w
}

func (k Key) unsigned(id api.ID, payload []byte, void bool) api.Write {
	w := api.Write{Gateway: k.Gateway, ID: id, Payload: payload, Void: void, KeyVersion: k.Version}
	if w.Payload == nil {
		w.Payload = []byte{} // JSON has "" for that, and null for nil
	}
	return w
}

// Format keeps the secret out of anything that prints a Key.
func (k Key) Format(f fmt.State, _ rune) {
	fmt.Fprintf(f, "key %d of gateway %q", max(k.Version, 1), k.Gateway)
}

// MarshalText keeps the secret out of JSON, such as a log's. To store a key, use SaveKey.
func (k Key) MarshalText() ([]byte, error) { return fmt.Append(nil, k), nil }

// SaveKey writes a key to a new file that only its owner can read. It never
// overwrites one. An Ed25519 key is PKCS#8 in PEM. The gateway's name and the
// key's version stand above it, where other PEM readers ignore them.
func SaveKey(path string, key Key) error {
	var text []byte
	if key.Gateway != "" {
		if !api.ValidName(key.Gateway) {
			return fmt.Errorf("gateway name %q is not %s", key.Gateway, api.NameRule)
		}
		text = fmt.Appendf(text, "Gateway: %s\n", key.Gateway)
	}
	if key.Version > 0 {
		text = fmt.Appendf(text, "Key-Version: %d\n", key.Version)
	}
	if key.SignsOrder {
		text = fmt.Appendf(text, "Order: %s\n", signedOrder)
	}
	block := pem.Block{Type: pemSynthetic, Bytes: key.Secret[:]}
	if key.Scheme != api.Synthetic {
		der, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(key.Secret[:]))
		if err != nil {
			return err
		}
		block = pem.Block{Type: pemEd25519, Bytes: der}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(append(text, pem.EncodeToMemory(&block)...))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// LoadKey reads a file from SaveKey, or any Ed25519 key in PKCS#8 PEM, such as
// `openssl genpkey -algorithm ed25519` writes. That one names no gateway.
func LoadKey(path string) (Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Key{}, err
	}
	key, err := ParseKey(text)
	if err != nil {
		return Key{}, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

var (
	notASCII    = regexp.MustCompile(`^[^\x01-\x7f]+|\x00`)
	indentation = regexp.MustCompile(`(?m)^[ \t]+`)
	// People type these lines.
	keyLabel = regexp.MustCompile(`(?im)^(?:(gateway|order)|(?:key[-_ ]?)?version)[ \t]*[:=](.*)$`)
)

// ParseKey is LoadKey for a key that is kept elsewhere than in a file.
func ParseKey(text []byte) (Key, error) {
	// A key file is ASCII, so this undoes UTF-16 and any byte order mark, and then any indentation.
	text = indentation.ReplaceAll(notASCII.ReplaceAll(text, nil), nil)
	block, _ := pem.Decode(text)
	if block == nil {
		return Key{}, errors.New("holds no PEM key; give the whole file that `weir gateway keygen` wrote, with its line breaks")
	}
	var key Key
	switch {
	case block.Type == pemSynthetic && len(block.Bytes) == api.KeyBytes:
		key = Key{Scheme: api.Synthetic, Secret: [api.KeyBytes]byte(block.Bytes)}
	case block.Type == pemEd25519:
		parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
		if err != nil {
			return Key{}, err
		}
		private, ok := parsed.(ed25519.PrivateKey)
		if !ok {
			return Key{}, fmt.Errorf("holds a %T, but gateways sign with Ed25519", parsed)
		}
		key = Key{Scheme: api.Ed25519, Secret: [api.KeyBytes]byte(private.Seed())}
	default:
		return Key{}, fmt.Errorf("holds a PEM block of type %q, not an unencrypted Ed25519 %s", block.Type, pemEd25519)
	}
	for _, line := range keyLabel.FindAllStringSubmatch(string(text), -1) {
		value := strings.TrimSpace(line[2])
		switch strings.ToLower(line[1]) {
		case "gateway":
			key.Gateway = value
			continue
		case "order":
			if key.SignsOrder = strings.EqualFold(value, signedOrder); !key.SignsOrder {
				return Key{}, fmt.Errorf("its Order, %q, can only be %s", value, signedOrder)
			}
			continue
		}
		version, err := strconv.ParseUint(value, 10, 32)
		if err != nil {
			return Key{}, fmt.Errorf("its Key-Version, %q, is not a whole number", value)
		}
		key.Version = uint32(version)
	}
	return key, nil
}
