package endpoint

import (
	"context"
	stdjson "encoding/json"
	"fmt"
	"io"

	"github.com/weirlog/weir/api"
)

type firstPartKey struct{}

// WithFirstPart has hear called with the first part of the answer to a request under ctx. The results that are still to come are zero.
func WithFirstPart(ctx context.Context, hear func([]api.Result)) context.Context {
	return context.WithValue(ctx, firstPartKey{}, hear)
}

// TakePart fills in results, and passes a first part on.
func TakePart(ctx context.Context, part *api.Part, results []api.Result) error {
	err := part.Fill(results)
	if hear, ok := ctx.Value(firstPartKey{}).(func([]api.Result)); ok && err == nil && !part.Last {
		hear(results)
	}
	return err
}

// Write posts a batch, and asks for its answer in parts.
func (e Endpoint) Write(ctx context.Context, batch api.Batch) (results []api.Result, epoch uint64, err error) {
	post := &Post{ContentType: "application/json", Accept: api.TypeParts + ", application/json"}
	size := 256
	for i := range batch.Writes {
		size += len(batch.Writes[i].Payload)*4/3 + 256
	}
	if post.Body, err = appendBatch(make([]byte, 0, size), &batch); err != nil {
		return nil, 0, api.Errorf(api.Malformed, "%v", err)
	}
	body, epoch, err := e.Open(ctx, api.PathWrites, post)
	if err != nil {
		return nil, epoch, err
	}
	defer body.Close()
	results, text := make([]api.Result, len(batch.Writes)), io.LimitReader(body, maxAnswerBytes)
	for parts := stdjson.NewDecoder(text); ; {
		var answer struct {
			api.Part
			api.BatchResult // if a proxy has dropped the header
		}
		if err = parts.Decode(&answer); err == nil && answer.Results != nil {
			results, answer.Last = answer.Results, true
		} else if err == nil {
			err = TakePart(ctx, &answer.Part, results)
		}
		if err != nil {
			return nil, epoch, fmt.Errorf("%s: unreadable answer: %w", e.URL, err)
		} else if answer.Last {
			_, _ = io.Copy(io.Discard, text) // so that the connection can be used again
			return results, epoch, nil
		}
	}
}
