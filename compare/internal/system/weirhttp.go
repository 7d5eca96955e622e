package system

import (
	"context"
	"net/http"

	"github.com/segmentio/encoding/json"
	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

// httpWriter sends one write a request, on as many connections as there are
// writes in flight. With net/http the driver would run out of cores first.
type httpWriter struct {
	url    string
	client *fasthttp.HostClient
}

func newHTTPWriter(address string) httpWriter {
	return httpWriter{
		url:    "http://" + address + api.PathWrite,
		client: &fasthttp.HostClient{Addr: address, MaxConns: config.DefaultConnections, MaxIdemponentCallAttempts: 1},
	}
}

func (w httpWriter) Write(ctx context.Context, writes []api.Write) ([]api.Result, uint64, error) {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	body, err := json.Marshal(&struct {
		api.Write
		Bundle *api.Bundle `json:"bundle,omitempty"` // this encoder ignores omitzero
	}{Write: writes[0]})
	if err != nil {
		return nil, 0, err
	}
	request.Header.SetMethod(http.MethodPost)
	request.SetRequestURI(w.url)
	request.SetBodyRaw(body)
	deadline, _ := ctx.Deadline() // the driver always sets one
	if err := w.client.DoDeadline(request, response, deadline); err != nil {
		return nil, 0, err
	}
	results := make([]api.Result, 1)
	return results, 0, json.Unmarshal(response.Body(), &results[0])
}

func (w httpWriter) Close() error {
	w.client.CloseIdleConnections()
	return nil
}
