package weirpb

import (
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/weirlog/weir/api"
)

var codeOfStatus = map[int]codes.Code{
	http.StatusBadRequest:            codes.InvalidArgument,
	http.StatusUnauthorized:          codes.Unauthenticated,
	http.StatusForbidden:             codes.PermissionDenied,
	http.StatusNotFound:              codes.NotFound,
	http.StatusConflict:              codes.FailedPrecondition,
	http.StatusGone:                  codes.OutOfRange,
	http.StatusRequestEntityTooLarge: codes.InvalidArgument,
	http.StatusTooManyRequests:       codes.ResourceExhausted,
	http.StatusServiceUnavailable:    codes.Unavailable,
	http.StatusGatewayTimeout:        codes.DeadlineExceeded,
}

// FromError returns the gRPC status error that carries e.
func FromError(e *api.Error) error {
	code, known := codeOfStatus[e.HTTPStatus()]
	if !known {
		code = codes.Internal
	}
	plain := status.New(code, e.Error())
	detailed, err := plain.WithDetails(&Error{
		Reason: string(e.Reason), Field: e.Field, Message: e.Message,
		RetryAfterMs: e.RetryAfterMS, FirstPosition: e.FirstPosition, Cursor: e.Cursor.String(), KeptThrough: e.Cursor.Position,
	})
	if err != nil {
		return plain.Err() // the message was not UTF-8
	}
	return detailed.Err()
}

// APIError returns the *api.Error that a call's error carries. Any other error,
// such as a broken connection, and nil come back as they are.
func APIError(err error) error {
	for _, detail := range status.Convert(err).Details() {
		if e, ok := detail.(*Error); ok {
			cursor, _ := api.ParseCursor(e.GetCursor()) // the error stands without it
			return &api.Error{
				Reason: api.Reason(e.GetReason()), Field: e.GetField(), Message: e.GetMessage(),
				RetryAfterMS: e.GetRetryAfterMs(), FirstPosition: e.GetFirstPosition(), Cursor: cursor,
			}
		}
	}
	return err
}
