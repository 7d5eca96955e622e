package api_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"github.com/weirlog/weir/api"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// The vectors were computed apart from this package, with OpenSSL's Ed25519 and
// SHA-256, from the description in docs/api.md.
func TestSigningVectors(t *testing.T) {
	text, err := os.ReadFile("testdata/signing-vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	type vector struct {
		Name      string     `json:"name"`
		Scheme    api.Scheme `json:"scheme"`
		Secret    hexBytes   `json:"secret_hex"`
		PublicKey hexBytes   `json:"public_key_hex"`
		LogID     api.LogID  `json:"log_id"`
		Signed    hexBytes   `json:"signed_hex"`
		Write     api.Write  `json:"write"`
	}
	var file struct{ Vectors, Voids []vector }
	if err := json.Unmarshal(text, &file); err != nil || len(file.Vectors) == 0 || len(file.Voids) == 0 {
		t.Fatalf("no vectors: %v", err)
	}
	for _, v := range append(file.Vectors, file.Voids...) {
		t.Run(v.Name, func(t *testing.T) {
			w, signer := v.Write, api.NewSigner(v.Scheme, [api.KeyBytes]byte(v.Secret))
			key := signer.PublicKey()
			if !bytes.Equal(key[:], v.PublicKey) {
				t.Errorf("public key is %x, want %x", key, v.PublicKey)
			}
			signed := w.AppendSigned(nil, v.LogID)
			if !bytes.Equal(signed, v.Signed) {
				t.Errorf("signed bytes are %x, want %x", signed, v.Signed)
			}
			if signature := signer.Sign(signed); !bytes.Equal(signature[:], w.Signature) {
				t.Errorf("signature is %x, want %x", signature, w.Signature)
			}
			if !api.Verify(v.Scheme, &key, signed, w.Signature) {
				t.Error("the signature does not verify")
			}
			for i := range signed {
				signed[i] ^= 1
				if api.Verify(v.Scheme, &key, signed, w.Signature) {
					t.Errorf("the signature still verifies with byte %d changed", i)
				}
				signed[i] ^= 1
			}
		})
	}
}
