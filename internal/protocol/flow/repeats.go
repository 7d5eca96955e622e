package flow

// repeatsBit is above every gateway's number.
const repeatsBit = 1 << 31

// Repeats is the account for a gateway's writes that commit nothing new. A Gate takes it in place of the
// gateway's number. Whoever has read a record can send it again, so those must not use up the gateway's share.
func Repeats(gateway uint32) uint32 { return gateway | repeatsBit }

func (g *Gate) repeatsBucket(account uint32) *bucket {
	page := g.repeats[account/pageBuckets]
	if page == nil {
		page = new([pageBuckets]bucket)
		g.repeats[account/pageBuckets] = page
	}
	return &page[account%pageBuckets]
}

// IsOverShare reports whether a gateway's bucket is full.
func (g *Gate) IsOverShare(gateway uint32) bool {
	b := g.bucket(gateway)
	return g.limiting && g.fill(b) > g.depth(b)
}
