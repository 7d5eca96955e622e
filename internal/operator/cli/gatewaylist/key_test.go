package gatewaylist

import (
	"encoding/base64"
	"strings"
	"testing"
)

// These were printed by OpenSSL 3.0, Java 17 and Python's cryptography 38.
const (
	opensslBody = "MCowBQYDK2VwAyEAZlyC0v1yf9k7V7TJolL/59h616+YhlUGV9EdV0Wkk7w="
	opensslPEM  = "-----BEGIN PUBLIC KEY-----\n" + opensslBody + "\n-----END PUBLIC KEY-----\n"
	opensslKey  = "ZlyC0v1yf9k7V7TJolL/59h616+YhlUGV9EdV0Wkk7w="
	javaBody    = "MCowBQYDK2VwAyEAK1L445wJBKhf//qPozPvCerjF8RFcPieR4h/7HIjqKs="
	pythonPEM   = "-----BEGIN PUBLIC KEY-----\nMCowBQYDK2VwAyEAJFt0mH6INDHdP5AgNRfLCERjuCjDYYUyfbLg9vubiaA=\n-----END PUBLIC KEY-----\n"
	x25519Body  = "MCowBQYDK2VuAyEAx9x8nc/8lY9WohLs4nB50YKN3dWa6YWrz4+okl5WADk="
)

func TestPublicKeysAsMerchantsSendThem(t *testing.T) {
	for text, want := range map[string]string{
		opensslKey:  opensslKey,
		opensslPEM:  opensslKey,
		opensslBody: opensslKey,
		strings.ReplaceAll(opensslPEM, "\n", "\r\n"): opensslKey,
		strings.ReplaceAll(opensslPEM, "\n", " "):    opensslKey,
		"Here is our key:\n" + opensslPEM:            opensslKey,
		javaBody:                                     "K1L445wJBKhf//qPozPvCerjF8RFcPieR4h/7HIjqKs=",
		pythonPEM:                                    "JFt0mH6INDHdP5AgNRfLCERjuCjDYYUyfbLg9vubiaA=",
	} {
		// With the line ends of "CSV (Macintosh)", which leaves those inside a cell alone.
		list, err := Read(strings.NewReader("name,public_key\rann,\"" + text + "\"\r"))
		if err != nil {
			t.Errorf("%q: %v", text, err)
		} else if got := base64.StdEncoding.EncodeToString(list.Rows[0].PublicKey); got != want {
			t.Errorf("%q reads as %s", text, got)
		}
	}
}

func TestOtherKeysAreNamedAndNeverRepeated(t *testing.T) {
	secret := "MC4CAQAwBQYDK2VwBCIEI" + strings.Repeat("A", 43)
	for text, want := range map[string]string{
		secret: "a secret key",
		"-----BEGIN PRIVATE KEY-----\n" + secret + "\n-----END PRIVATE KEY-----": "a secret key",
		x25519Body:             "gateways sign with Ed25519",
		opensslPEM + pythonPEM: "more than one",
		strings.ReplaceAll(opensslPEM, "PUBLIC KEY", "CERTIFICATE"): `"CERTIFICATE"`,
		opensslBody[:50]: "not an Ed25519 PUBLIC KEY",
	} {
		if _, err := ParsePublicKey(text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), secret) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}
