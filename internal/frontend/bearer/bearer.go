// Package bearer checks the credentials of an HTTP request or a gRPC call.
package bearer

import (
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
)

// Token returns the token in the value of an Authorization header, if it has one.
func Token(header string) string {
	scheme, token, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// Authorize checks the value of an Authorization header against the role that
// a request needs. No error quotes the header.
func Authorize(svc service.Service, header string, need api.Role) error {
	token := Token(header)
	if token == "" {
		return api.Errorf(api.Unauthorized, "this needs a bearer token with the role %s in the Authorization header", need)
	}
	return svc.Authorize(token, need)
}
