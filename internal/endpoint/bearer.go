package endpoint

import "context"

type bearerKey struct{}

// WithBearer makes each request under ctx show what bearer returns, in place of the token.
func WithBearer(ctx context.Context, bearer func() string) context.Context {
	return context.WithValue(ctx, bearerKey{}, bearer)
}

// BearerOf returns what a request under ctx shows, which by default is the token.
func BearerOf(ctx context.Context, token string) string {
	if bearer, ok := ctx.Value(bearerKey{}).(func() string); ok {
		return bearer()
	}
	return token
}
