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

// ShowsPass reports whether the value of an Authorization header is meant as a gateway's pass.
func ShowsPass(header string) bool { return api.IsPass(Token(header)) }

// Authorize checks the value of an Authorization header against the role that
// a request needs. No error quotes the header.
func Authorize(svc service.Service, header string, need api.Role) error {
	token := Token(header)
	if token == "" {
		return api.Errorf(api.Unauthorized, "this needs a bearer token with the role %s in the Authorization header", need)
	}
	if api.IsPass(token) {
		return api.Errorf(api.Unauthorized, "a gateway's pass opens only pages and tails, and this needs a token with the role %s", need)
	}
	return svc.Authorize(token, need)
}

// Reader is who has asked for a page or a tail. It has a Token or an Owner.
type Reader struct {
	Token string
	Owner *service.Owner
}

// AuthorizeReader is Authorize for a page or a tail, which alone take a gateway's pass too.
func AuthorizeReader(svc service.Service, header string) (Reader, error) {
	token := Token(header)
	if !api.IsPass(token) {
		return Reader{Token: token}, Authorize(svc, header, api.RoleRead)
	}
	pass, err := api.ParsePass(token)
	if err != nil {
		return Reader{}, err
	}
	owner, err := svc.Admit(&pass)
	return Reader{Owner: owner}, err
}
