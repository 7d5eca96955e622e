package gatewaylist

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// armour matches PEM even when a spreadsheet or a mail has joined its lines.
var armour = regexp.MustCompile(`(?s)-----BEGIN ([A-Z0-9 ]+)-----(.*?)-----END [A-Z0-9 ]+-----`)

var errSecretKey = errors.New("that is a secret key, which must stay with the gateway; " +
	"ask for its public key, which `openssl pkey -in FILE -pubout` prints")

// ParsePublicKey reads an Ed25519 public key: a PUBLIC KEY in PEM, or in base64
// or hex either that PEM's body or the bare 32 bytes. Its error never repeats
// the text, which may be a secret pasted by mistake.
func ParsePublicKey(text string) ([]byte, error) {
	switch blocks := armour.FindAllStringSubmatch(text, 2); {
	case len(blocks) == 0:
	case len(blocks) > 1:
		return nil, errors.New("there is more than one PEM block; give one key")
	case blocks[0][1] == "PUBLIC KEY":
		text = blocks[0][2]
	case strings.HasSuffix(blocks[0][1], "PRIVATE KEY"), blocks[0][1] == "WEIR SYNTHETIC KEY":
		return nil, errSecretKey
	default:
		return nil, fmt.Errorf("the PEM block is of type %.40q, not an Ed25519 PUBLIC KEY", blocks[0][1])
	}
	text = strings.TrimRight(strings.Join(strings.Fields(text), ""), "=")
	for _, decode := range []func(string) ([]byte, error){
		base64.RawStdEncoding.DecodeString, base64.RawURLEncoding.DecodeString, hex.DecodeString,
	} {
		decoded, err := decode(text)
		if err != nil {
			continue
		}
		if len(decoded) == api.KeyBytes {
			return decoded, nil
		}
		if parsed, err := x509.ParsePKIXPublicKey(decoded); err == nil {
			if key, ok := parsed.(ed25519.PublicKey); ok {
				return key, nil
			}
			return nil, fmt.Errorf("the public key is of type %s, but gateways sign with Ed25519", strings.TrimPrefix(fmt.Sprintf("%T", parsed), "*"))
		}
		if _, err := x509.ParsePKCS8PrivateKey(decoded); err == nil {
			return nil, errSecretKey
		}
	}
	return nil, fmt.Errorf("the public key is not an Ed25519 PUBLIC KEY in PEM, nor its body or its %d bytes in base64 or hex", api.KeyBytes)
}

// ReadKeyFile returns the public key in a file. If that is a gateway's own key
// file, it returns the secret key too.
func ReadKeyFile(path string) (public []byte, secret *client.Key, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	text, err := readText(file, maxKeyFileBytes)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if public, err = ParsePublicKey(string(text)); errors.Is(err, errSecretKey) {
		secret = new(client.Key)
		if *secret, err = client.ParseKey(text); err == nil {
			public = secret.PublicKey()
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return public, secret, nil
}
