package record

// Stored is the data of the batch's entry. It must not be changed.
func (b *Batch) Stored() []byte { return b.data }
