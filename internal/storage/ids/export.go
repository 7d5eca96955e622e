package ids

import "errors"

// ErrRunReplaced reports that a merge has replaced the run of an Export, which must begin again.
var ErrRunReplaced = errors.New("the run of IDs has been replaced")

// Export is a place in the copy of one run, for a caller that has no Index to receive it.
// Accept takes the pieces later, in the same order.
type Export struct {
	next request
	// Done is set after the run's last piece.
	Done bool
}

// NewExport is for the run that holds a position. It leaves out what lies outside first and last.
func NewExport(first, last uint64) Export {
	return Export{next: request{shape: shape{tombstone, extent{first, last}}}}
}

// Last is the run's last position, once a piece has been read.
func (e Export) Last() uint64 { return e.next.last }

// Export returns the next piece, and the place after it.
func (x *Index) Export(at Export) (piece []byte, next Export, err error) {
	return x.export(x.Serve, at)
}

// ExportFrom is Export for an index elsewhere, which has a key and answers as Serve does.
func ExportFrom(key [32]byte, serve func(request []byte) ([]byte, error), at Export) (piece []byte, next Export, err error) {
	return new(newSecret(key)).export(serve, at)
}

func (s *secret) export(serve func([]byte) ([]byte, error), at Export) (piece []byte, next Export, err error) {
	if piece, err = serve(s.encodeRequest(at.next)); err != nil {
		return nil, at, err
	}
	r, err := s.decodeReply(piece)
	if err != nil {
		return nil, at, err
	}
	if r.after.compare(at.next.after) != 0 {
		return nil, at, ErrRunReplaced
	}
	return piece, Export{request{r.shape, r.salt, r.reached}, r.done}, nil
}
