package reader

import (
	"io"

	"github.com/weirlog/weir/internal/storage/record"
)

func (s source) HoldsSignature(position uint64, signature []byte, index uint16) bool {
	return s.log.Glance(position, func(data *io.SectionReader) bool { return record.HoldsSignature(data, position, signature, index) })
}
