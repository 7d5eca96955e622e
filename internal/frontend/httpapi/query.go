package httpapi

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
)

// query reads a request's parameters. The first thing wrong sticks in err.
type query struct {
	args *fasthttp.Args
	err  error
}

// newQuery rejects unknown and repeated parameters: a misspelt "from" must not
// quietly replay the log from its start.
func newQuery(ctx *fasthttp.RequestCtx, known ...string) query {
	q := query{args: ctx.QueryArgs()}
	var seen uint
	for name := range q.args.All() {
		i := slices.Index(known, string(name))
		if i < 0 {
			q.fail(clip(name), "is not a parameter of this route, which takes "+cmp.Or(strings.Join(known, ", "), "none"))
			break
		}
		if seen&(1<<i) != 0 {
			q.fail(known[i], "is given twice")
		}
		seen |= 1 << i
	}
	return q
}

func (q *query) fail(name, problem string) {
	if q.err == nil {
		q.err = malformed(name, problem)
	}
}

// position returns a parameter that is a place in the log, or zero if it is absent.
func (q *query) position(name string) uint64 { return q.number(name, math.MaxInt64) }

// epoch returns the one that a request names, or zero.
func (q *query) epoch(h *fasthttp.RequestHeader) uint64 {
	epoch, cause := service.ParseEpoch(h.Peek(api.HeaderEpoch), q.args.Peek(api.ParamEpoch))
	if cause != nil {
		q.fail(cause.Field, cause.Message)
	}
	return epoch
}

// start returns the positions that a read names.
func (q *query) start(h *fasthttp.RequestHeader) service.Start {
	cursor, err := api.ParseCursor(string(q.args.Peek(api.ParamCursor)))
	if err != nil || cursor.IsZero() && q.args.Has(api.ParamCursor) { // an empty one must not replay the log
		q.fail(api.ParamCursor, api.ErrBadCursor.Message)
	}
	return service.Start{Cursor: cursor, From: q.position("from"), MinPosition: q.position("min_position"), Epoch: q.epoch(h)}
}

// number returns a parameter, or zero if it is absent.
func (q *query) number(name string, most uint64) uint64 {
	if !q.args.Has(name) {
		return 0
	}
	n, err := strconv.ParseUint(string(q.args.Peek(name)), 10, 64)
	if err != nil || n > most {
		q.fail(name, "must be a whole number from 0 to "+strconv.FormatUint(most, 10))
	}
	return n
}

// flag returns a parameter, or false if it is absent.
func (q *query) flag(name string) bool {
	text := string(q.args.Peek(name))
	if q.args.Has(name) && text != "true" && text != "false" {
		q.fail(name, "must be true or false")
	}
	return text == "true"
}

// text returns a parameter that must be there.
func (q *query) text(name string) []byte {
	if !q.args.Has(name) {
		q.fail(name, "is missing")
	}
	return q.args.Peek(name)
}

// name returns a parameter that must be there and name a gateway.
func (q *query) name(parameter string) string {
	name := string(q.text(parameter))
	if !api.ValidName(name) {
		q.fail(parameter, "must be "+api.NameRule)
	}
	return name
}

// filter returns the parameters that pick records.
func (q *query) filter() api.Filter {
	optional := func(name string) string {
		text := string(q.args.Peek(name))
		if text == "" && q.args.Has(name) {
			q.fail(name, "is empty") // and must not pick every record
		}
		return text
	}
	filter, failure := api.ParseFilter(optional)
	if failure == nil {
		return filter
	}
	if failure.Field != "gateway" && strings.Contains(optional(failure.Field), " ") {
		failure.Message += "; in a URL, a plus sign is written %2B"
	}
	q.fail(failure.Field, failure.Message)
	return filter
}
