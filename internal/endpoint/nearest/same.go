package nearest

// Same reports whether two turns are of one endpoint at one address.
func (t Turn[T]) Same(other Turn[T]) bool { return t.member == other.member }
