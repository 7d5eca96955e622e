package bench

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/weirlog/weir/internal/lab/scenario"
)

func TestAProxyWithAnUntrustedCertificateEndsTheRunWithTheCause(t *testing.T) {
	proxy := httptest.NewTLSServer(http.NotFoundHandler())
	defer proxy.Close()
	r := &run{Options: Options{Remote: &Remote{Endpoints: []string{proxy.URL}}}, scenario: &scenario.Scenario{}, site: &site{}}
	if err := r.route(t.Context()); !errors.As(err, new(*tls.CertificateVerificationError)) {
		t.Fatalf("got %v", err)
	}
}
