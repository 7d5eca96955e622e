package httpapi

import (
	"math"
	"strconv"

	"github.com/weirlog/weir/api"
)

// order parses the member that makes a batch an ordered request.
func (p *parser) order() {
	switch {
	case p.into.Order != nil:
		p.fail(malformed("order", "is given twice"))
	case p.token.Delim != '{':
		p.fail(malformed("order", "must be an object, which may be empty"))
	}
	order, seen := new(api.Order), map[string]bool{}
	for name := range p.members() {
		field := "order." + clip(name)
		var problem string
		switch {
		case seen[field]:
			problem = "is given twice"
		case field == "order.sequence" && !p.atString():
			problem = "must be a string"
		case field == "order.sequence":
			order.Sequence, problem = parseID(p.token.String())
		case field == "order.offset":
			var offset uint64
			offset, problem = p.wholeNumber(math.MaxUint32)
			order.Offset = uint32(offset)
		case field == "order.epoch":
			order.Epoch, problem = p.wholeNumber(math.MaxInt64)
		default:
			problem = "is not a field of an order, which has sequence, offset and epoch"
		}
		if seen[field] = true; problem != "" {
			p.fail(malformed(field, problem))
		}
	}
	p.into.Order = order
}

func (p *parser) wholeNumber(most uint64) (n uint64, problem string) {
	n, err := strconv.ParseUint(alias(p.token.Value), 10, 64)
	if err != nil || n > most {
		return 0, "must be a whole number from 0 to " + strconv.FormatUint(most, 10)
	}
	return n, ""
}
