package ids

// StartsOver reports that a reply answers a request for the rest of a run with the start of another,
// as a peer does whose tombstone is not the one that is being received.
func (x *Index) StartsOver(request, reply []byte) bool {
	q, _, errAsked := x.decodeHeader(request, typeRequest)
	r, _, errAnswered := x.decodeHeader(reply, typeReply)
	return errAsked == nil && errAnswered == nil && q.after != entry{} && r.after == entry{}
}
