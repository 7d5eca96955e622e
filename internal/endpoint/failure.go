package endpoint

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/segmentio/encoding/json"

	"github.com/weirlog/weir/api"
)

const maxErrorBytes = 16 << 10

// ErrNoValidator marks a proxy's word that it got no answer from a validator. One may have seen the request.
var ErrNoValidator = errors.New("no validator behind it answered")

// failure reads an answer other than 200. Only a validator's is a verdict: a proxy
// may give any status, and any JSON, after it has passed the request on.
func (e Endpoint) failure(response *http.Response, target string, epoch uint64) error {
	var answer struct {
		api.Error
		Outcome api.Outcome `json:"outcome"`
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	path, _, _ := strings.Cut(target, "?")
	status := response.StatusCode
	if json.Unmarshal(text, &answer) == nil && answer.Reason != "" {
		if answer.Outcome != "" || path != api.PathWrites && (epoch != 0 || e.passesForValidator(&answer.Error, status)) {
			return &answer.Error
		}
	}
	switch {
	case status == http.StatusRequestEntityTooLarge:
		return fmt.Errorf("%s: %w", e.URL, ErrProxyLimit)
	case status == http.StatusBadGateway, status == http.StatusServiceUnavailable, status == http.StatusGatewayTimeout:
		return fmt.Errorf("%s answered HTTP %d: %w", e.URL, status, ErrNoValidator)
	case status >= http.StatusInternalServerError, status < http.StatusMultipleChoices,
		status == http.StatusRequestTimeout, status == http.StatusTooManyRequests:
		return fmt.Errorf("%s answered HTTP %d", e.URL, status)
	}
	err := fmt.Errorf("%s answered HTTP %d, and not as Weir does; check the endpoint's URL and any proxy", e.URL, status)
	if path == api.PathWrites || path == api.PathAdmin {
		return err
	}
	return fmt.Errorf("%w to a validator: %w", ErrUnreachable, err)
}

// passesForValidator judges an error that states no epoch. A validator gives a 503 of that kind
// if it has no log or another one. Any other has lost its header on the way, or is a proxy's own.
func (e Endpoint) passesForValidator(failure *api.Error, status int) bool {
	if failure.HTTPStatus() != status || status == http.StatusInternalServerError {
		return false
	}
	return status == http.StatusServiceUnavailable || e.statesEpoch == nil || !e.statesEpoch.Load()
}
