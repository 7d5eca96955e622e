package record

import "slices"

// A bundle's records have one gateway, and IDs of nearly one time. But a single record of
// another gateway would widen those columns for them all. So a batch with bundles may store one as
//
//	byBundleMark (1) | a column of bases | a column of distances
//
// There is a base for each signature: the number of a record by itself, or the least of a
// bundle's. There is a distance from that for each bundled record.
const byBundleMark = 0x80

// columnWriter is scratch space. The zero value is ready.
type columnWriter struct{ bases, distances []uint64 }

// append encodes a number for each record, in the smaller of the two forms.
func (w *columnWriter) append(dst []byte, values []uint64, bundles []bundle) []byte {
	start := len(dst)
	if dst = appendColumn(dst, values); len(bundles) == 0 {
		return dst
	}
	w.bases, w.distances = w.bases[:0], w.distances[:0]
	next := 0
	for i := range bundles {
		its := values[bundles[i].first:bundles[i].end()]
		least := slices.Min(its)
		w.bases, next = append(append(w.bases, values[next:bundles[i].first]...), least), bundles[i].end()
		for _, value := range its {
			w.distances = append(w.distances, value-least)
		}
	}
	w.bases = append(w.bases, values[next:]...)
	plainEnd := len(dst)
	dst = appendColumn(appendColumn(append(dst, byBundleMark), w.bases), w.distances)
	if byBundle := dst[plainEnd:]; len(byBundle) < plainEnd-start {
		return append(dst[:start], byBundle...)
	}
	return dst[:plainEnd]
}

// columnReader reads a column of either form from start to end. A plain one is all bases.
type columnReader struct {
	bases, distances column
	bundles          []bundle // that are yet to end
	// These count what has been read.
	records, basesRead, distancesRead int
}

// cut decodes the column of count records at the start of data, and returns what follows.
func (r *columnReader) cut(data []byte, count uint32, bundles []bundle) (rest []byte, err error) {
	if len(bundles) == 0 || len(data) == 0 || data[0] != byBundleMark {
		return r.bases.cut(data, count)
	}
	var bundled uint32
	for i := range bundles {
		bundled += uint32(bundles[i].Count)
	}
	r.bundles = bundles
	if rest, err = r.bases.cut(data[1:], count-bundled+uint32(len(bundles))); err != nil {
		return nil, err
	}
	return r.distances.cut(rest, bundled)
}

// read fills values with those of the next records, and returns the greatest.
func (r *columnReader) read(values []uint64) (greatest uint64) {
	for len(values) > 0 {
		count, most := r.readSome(values)
		values, r.records, greatest = values[count:], r.records+count, max(greatest, most)
	}
	return greatest
}

// readSome stops at the start or the end of a bundle.
func (r *columnReader) readSome(values []uint64) (count int, greatest uint64) {
	if count = len(values); len(r.bundles) > 0 {
		count = min(count, int(r.bundles[0].first)-r.records)
	}
	if count > 0 {
		greatest = r.bases.read(values[:count], r.basesRead)
		r.basesRead += count
		return count, greatest
	}
	left, distances := r.bundles[0].end()-r.records, r.distances
	count = min(len(values), left)
	distances.least += r.bases.read(values[:1], r.basesRead)
	greatest = distances.read(values[:count], r.distancesRead)
	if r.distancesRead += count; count == left {
		r.bundles, r.basesRead = r.bundles[1:], r.basesRead+1
	}
	return count, greatest
}
