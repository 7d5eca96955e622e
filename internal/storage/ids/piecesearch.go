package ids

import "github.com/weirlog/weir/internal/storage/record"

// PieceSearch looks for one key in the pieces of an Export, for a caller that has no Index.
type PieceSearch struct {
	// Match is what the pieces so far know of the key, as Locate gives it.
	Match

	secret secret
	key    sortKey
}

// NewPieceSearch takes the Options.Key of the index that gave the pieces.
func NewPieceSearch(indexKey [32]byte, key record.Key) *PieceSearch {
	return &PieceSearch{secret: newSecret(indexKey), key: sortKeyOf(key)}
}

// Read searches one more piece.
func (s *PieceSearch) Read(piece []byte) error {
	r, err := s.secret.decodeReply(piece)
	if err != nil {
		return err
	}
	for entries := r.reader(); s.Position == 0 && entries.next(); {
		switch e := entries.previous; {
		case !e.isLimit() && e.sortKey == s.key:
			s.Match = Match{Position: e.place, Void: s.secret.isVoid(s.key, e.digest)}
		case e.isLimit() && e.gateway == s.key.gateway && watermarked(e.gateway, cellOf(s.key)) && e.limit.holds(s.key):
			s.Match = Match{Forgotten: r.last, Limit: e.limit.id()}
		}
	}
	return nil
}
