package main

import (
	"crypto/x509"
	"os"
	"testing"
)

// A process loads the system's CAs once, and no other test here needs them.
func TestAHostWithNoCAsStillTrustsThePublicOnes(t *testing.T) {
	t.Setenv("SSL_CERT_FILE", os.DevNull)
	t.Setenv("SSL_CERT_DIR", t.TempDir())
	if roots, err := x509.SystemCertPool(); err != nil || roots.Equal(x509.NewCertPool()) {
		t.Errorf("there are no CAs, and the error is %v", err)
	}
}
