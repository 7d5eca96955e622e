package httpapi

import (
	"cmp"
	"io/fs"
	"mime"
	"net/http"
	"path"

	"github.com/valyala/fasthttp"
)

const (
	pagePrefix = "/ui/"

	// pagePolicy lets the page load its own files and call its own validator, so
	// that nothing injected into it could run or send the token elsewhere.
	pagePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

// routePage gives each file of the status page a route. The files hold no data,
// so they need no token. They are built into the binary: one that cannot be
// read is a bug.
func (s *Server) routePage() {
	if s.Page == nil {
		return
	}
	add := func(path string, handle fasthttp.RequestHandler) {
		s.routes[path] = &route{method: http.MethodGet, path: path, handle: infallible(handle)}
	}
	err := fs.WalkDir(s.Page, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(s.Page, name)
		serve := staticFile(name, content)
		add(pagePrefix+name, serve)
		if name == "index.html" {
			add(pagePrefix, serve)
		}
		return err
	})
	if err != nil {
		panic("httpapi: reading the status page: " + err.Error())
	}
	add("/", redirectToPage)
	add(path.Clean(pagePrefix), redirectToPage)
}

func staticFile(name string, content []byte) fasthttp.RequestHandler {
	contentType := cmp.Or(mime.TypeByExtension(path.Ext(name)), typeBytes)
	return func(ctx *fasthttp.RequestCtx) {
		header := &ctx.Response.Header
		header.SetContentType(contentType)
		header.Set("Content-Security-Policy", pagePolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		ctx.Response.SetBodyRaw(content)
	}
}

// redirectToPage names no host or scheme, which a proxy may have changed.
func redirectToPage(ctx *fasthttp.RequestCtx) {
	ctx.Response.Header.Set(fasthttp.HeaderLocation, pagePrefix)
	ctx.SetStatusCode(http.StatusFound)
}
