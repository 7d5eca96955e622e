package logstore

import "github.com/weirlog/weir/internal/storage/record"

// BatchEnd returns the last batch that ends at or before a position. It is zero if the log holds none. It may read the disk.
func (l *Log) BatchEnd(position uint64) (mark record.Mark, err error) {
	if position <= l.Base().Position {
		return mark, nil
	}
	index, err := l.IndexOf(position)
	if err == nil {
		mark, err = l.MarkAt(index)
	}
	if err == nil && mark.Position > position {
		if mark, err = l.MarkAt(index - 1); err == nil {
			return l.BatchEnd(mark.Position)
		}
	}
	return mark, err
}
