package record

// Amount is a quantity of work.
type Amount struct{ Writes, Bytes int64 }

// OneWrite is a single record of some size.
func OneWrite(bytes int) Amount { return Amount{1, int64(bytes)} }

// Plus adds b.
func (a Amount) Plus(b Amount) Amount { return Amount{a.Writes + b.Writes, a.Bytes + b.Bytes} }

// Minus takes away b.
func (a Amount) Minus(b Amount) Amount { return Amount{a.Writes - b.Writes, a.Bytes - b.Bytes} }

// Most is the larger of each part.
func (a Amount) Most(b Amount) Amount { return Amount{max(a.Writes, b.Writes), max(a.Bytes, b.Bytes)} }

// Least is the smaller of each part.
func (a Amount) Least(b Amount) Amount { return Amount{min(a.Writes, b.Writes), min(a.Bytes, b.Bytes)} }
