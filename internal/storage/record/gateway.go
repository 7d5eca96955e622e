package record

import "slices"

// OpenFor is Open for a reader of one gateway's records. A packed batch that holds
// none of them comes back with no Heads, for the price of reading one column.
func OpenFor[T ~int32](e Entry[T], gateway uint32) (*Batch, error) {
	if d, err := Describe(e); err == nil && d.Level >= Level2 && lacksGateway(e.GetData(), d.Count, gateway) {
		return &Batch{Description: d}, nil
	}
	return Open(e)
}

// lacksGateway is false for a malformed batch too, which Open then reports.
func lacksGateway(data []byte, count, gateway uint32) bool {
	parts, err := layoutOf(data)
	if err != nil || parts.columnsAt > len(data) {
		return false
	}
	var gateways columnReader // the first of them
	if _, err := gateways.cut(data[parts.columnsAt:], count, parts.bundles); err != nil {
		return false
	}
	var room [64]uint64
	for first := 0; first < int(count); first += len(room) {
		values := room[:min(len(room), int(count)-first)]
		if gateways.read(values) > fieldLimits[fieldGateway] || slices.Contains(values, uint64(gateway)) {
			return false
		}
	}
	return true
}
