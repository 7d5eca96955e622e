package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

var rounds = flag.Int("rounds", 400, "how many groups of signatures to compare with crypto/ed25519")

var (
	prime    = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	order, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
)

func littleEndian(n *big.Int) []byte {
	b := n.FillBytes(make([]byte, 32))
	slices.Reverse(b)
	return b
}

// forger makes the verifications on which verifiers are known to differ.
type forger struct {
	*rand.Rand
	source *rand.ChaCha8
	// small is the eight points of small order, and odd every encoding whose y is near 0 or the prime.
	small []*edwards25519.Point
	odd   [][]byte
}

func newForger(seed uint64) *forger {
	f := &forger{source: rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)})}
	f.Rand = rand.New(f.source)
	minusOne, _ := new(edwards25519.Scalar).SetCanonicalBytes(littleEndian(new(big.Int).Sub(order, big.NewInt(1))))
	for len(f.small) < 8 {
		if p, err := new(edwards25519.Point).SetBytes(f.bytes(32)); err == nil {
			p.Add(p, new(edwards25519.Point).ScalarMult(minusOne, p)) // the group's order times p
			if !slices.ContainsFunc(f.small, func(q *edwards25519.Point) bool { return p.Equal(q) == 1 }) {
				f.small = append(f.small, p)
			}
		}
	}
	for i := range int64(20) {
		f.odd = append(f.odd, littleEndian(big.NewInt(i)), littleEndian(new(big.Int).Add(prime, big.NewInt(i-1))))
	}
	return f
}

func (f *forger) bytes(n int) []byte {
	b := make([]byte, n)
	_, _ = f.source.Read(b) // it never fails
	return b
}

// point returns a secret and an encoding of its point: plain, with a part of small order, of small order alone, or odd.
func (f *forger) point() (*edwards25519.Scalar, []byte) {
	secret, _ := new(edwards25519.Scalar).SetUniformBytes(f.bytes(64))
	p := new(edwards25519.Point).ScalarBaseMult(secret)
	var encoding []byte
	switch f.IntN(6) {
	case 0:
		return secret, p.Add(p, f.small[f.IntN(8)]).Bytes()
	case 1:
		encoding = f.small[f.IntN(8)].Bytes()
	case 2:
		encoding = slices.Clone(f.odd[f.IntN(1+f.IntN(len(f.odd)))])
	default:
		return secret, p.Bytes()
	}
	encoding[31] ^= byte(f.IntN(2)) << 7
	return edwards25519.NewScalar(), encoding
}

func (f *forger) verification() *Verification { return f.verificationBy(f.point()) }

func (f *forger) verificationBy(a *edwards25519.Scalar, key []byte) *Verification {
	key = slices.Clone(key)
	r, commitment := f.point()
	message := f.bytes(f.IntN(300))
	digest := sha512.Sum512(slices.Concat(commitment, key, message))
	k, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:])
	s := k.MultiplyAdd(k, a, r).Bytes()
	signature := slices.Concat(commitment, s)
	switch f.IntN(16) {
	case 0:
		signature[f.IntN(64)] ^= 1 << f.IntN(8)
	case 1:
		key[f.IntN(32)] ^= 1 << f.IntN(8)
	case 2:
		message = append(message, 0)
	case 3: // the same s, not reduced
		slices.Reverse(s)
		copy(signature[32:], littleEndian(new(big.Int).Add(new(big.Int).SetBytes(s), order)))
	case 4:
		signature = append(signature, 0)[:f.IntN(66)]
	case 5:
		signature[31] ^= 1 << 7
	}
	cut := f.IntN(len(message) + 1)
	return &Verification{Key: (*[32]byte)(key), Head: message[:cut], Body: message[cut:], Signature: signature, Genuine: f.IntN(2) == 0}
}

// compare returns how many of the verifications are genuine.
func compare(t *testing.T, verifications []*Verification) (genuine int) {
	t.Helper()
	Check(verifications)
	for i, c := range verifications {
		if want := ed25519.Verify(c.Key[:], slices.Concat(c.Head, c.Body), c.Signature); c.Genuine != want {
			t.Fatalf("signature %d of %d is called %t: key %x, message %x%x, signature %x", i, len(verifications), c.Genuine, *c.Key, c.Head, c.Body, c.Signature)
		} else if want {
			genuine++
		}
	}
	return genuine
}

// eachWay runs a test on the vectors, if this processor has them, and without.
func eachWay(t *testing.T, test func(*testing.T)) {
	t.Run("as built", test)
	if hasVectors {
		hasVectors = false
		defer func() { hasVectors = true }()
		t.Run("without vectors", test)
	}
}

func TestEveryVerdictIsTheStandardLibrarys(t *testing.T) { eachWay(t, testVerdicts) }

func testVerdicts(t *testing.T) {
	f := newForger(1)
	var secrets [4]*edwards25519.Scalar
	var keys [len(secrets)][]byte
	var all, genuine, tabled int
	for round := range *rounds {
		if at := round / 8 % len(keys); round%8 == 0 {
			secrets[at], keys[at] = f.point()
			if _, err := new(edwards25519.Point).SetBytes(keys[at]); err == nil {
				busy.add((*[32]byte)(keys[at]))
			}
		}
		verifications, busyPart := make([]*Verification, 1+f.IntN(1+f.IntN(100))), f.Float64()*1.5-0.25
		for i := range verifications {
			if at := f.IntN(len(keys)); keys[at] != nil && f.Float64() < busyPart {
				verifications[i] = f.verificationBy(secrets[at], keys[at])
			} else {
				verifications[i] = f.verification()
			}
			if busy.current()[*verifications[i].Key] != nil {
				tabled++
			}
		}
		all, genuine = all+len(verifications), genuine+compare(t, verifications)
	}
	if t.Logf("of %d, %d are genuine and %d have tables", all, genuine, tabled); min(genuine, tabled) < all/5 || max(genuine, tabled) > all*4/5 {
		t.Error("one kind is too rare for the test to show much")
	}
}

func TestOnlyGenuineSignaturesEarnATable(t *testing.T) {
	c := honest(1)[0]
	forged := &Verification{Key: c.Key, Signature: c.Signature}
	busy = busyKeys{}
	if Check(slices.Repeat([]*Verification{forged}, checksForATable)); len(busy.current()) != 0 {
		t.Fatal("forgeries earned a table")
	}
	if Check(slices.Repeat([]*Verification{c}, checksForATable)); busy.current()[*c.Key] == nil {
		t.Fatal("a busy key has no table")
	}
	for _, other := range honest(mostTables + 1) {
		busy.add(other.Key)
	}
	if tables := busy.current(); len(tables) != mostTables || tables[*c.Key] != nil {
		t.Fatalf("the oldest table did not make room, and there are %d", len(tables))
	}
}

// A key that is not on the curve could leave a z of zero, and passes share an inversion.
func TestAFailedVerificationCannotSpoilAnotherPass(t *testing.T) {
	w, verifications := workspaces.New().(*workspace), honest(2*lanes)
	w.sumByDoubling(1, verifications[lanes:])
	w.sum.z = zero
	w.keepSum(0, verifications[:lanes])
	w.compareSums(verifications)
	for i, c := range verifications {
		if c.Genuine != (i >= lanes) {
			t.Errorf("signature %d is called %t", i, c.Genuine)
		}
	}
}

func FuzzCheck(f *testing.F) {
	maker := newForger(2)
	for lane := range 64 {
		c := maker.verification()
		f.Add(c.Key[:], slices.Concat(c.Head, c.Body), c.Signature, uint8(lane))
	}
	f.Fuzz(func(t *testing.T, key, message, signature []byte, lane uint8) {
		verifications := honest(lanes)
		verifications[lane%lanes] = &Verification{Key: (*[32]byte)(append(bytes.Clone(key), make([]byte, 32)...)), Body: message, Signature: signature}
		compare(t, verifications)
	})
}

// Signatures almost never bring a limb to its bounds, where a lost carry would show.
func TestArithmeticHoldsAtTheLimbsBounds(t *testing.T) { eachWay(t, testBounds) }

func testBounds(t *testing.T) {
	const most = 1<<limbBits + 1<<15 - 1
	random := rand.New(rand.NewPCG(3, 0))
	edges := []uint64{0, 1, 18, 19, limbMask - 19, limbMask - 18, limbMask - 1, limbMask, limbMask, limbMask, limbMask + 1, most, most}
	value := func(n limbs) *big.Int {
		sum := new(big.Int)
		for _, limb := range slices.Backward(n[:]) {
			sum.Lsh(sum, limbBits).Add(sum, new(big.Int).SetUint64(limb))
		}
		return sum
	}
	raw := func(e *elements, lane int) limbs {
		return limbs{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
	}
	for round := range 5 * *rounds {
		var a, b, out elements
		for i := range a {
			for lane := range lanes {
				a[i][lane], b[i][lane] = edges[random.IntN(len(edges))], edges[random.IntN(len(edges))]
				if round%2 == 0 && random.IntN(2) == 0 {
					b[i][lane] = random.Uint64N(most)
				}
			}
			a[i][0], b[i][0], a[i][1], b[i][1] = most, most, 0, most
		}
		for _, op := range []struct {
			name string
			ours func(out, a, b *elements)
			big  func(z, x, y *big.Int) *big.Int
		}{
			{"+", add, (*big.Int).Add}, {"-", subtract, (*big.Int).Sub}, {"*", multiply, (*big.Int).Mul},
			{"squared, not", func(out, a, _ *elements) { square(out, a) }, func(z, x, _ *big.Int) *big.Int { return z.Mul(x, x) }},
			{"alone, not", func(out, a, _ *elements) { *out = *a }, func(z, x, _ *big.Int) *big.Int { return z.Set(x) }},
		} {
			op.ours(&out, &a, &b)
			for lane := range lanes {
				want, got := op.big(new(big.Int), value(raw(&a, lane)), value(raw(&b, lane))), raw(&out, lane)
				if out.reduced(lane) != limbsOf(littleEndian(want.Mod(want, prime))) || slices.Max(got[:]) > most {
					t.Fatalf("%x %s %x gives %x", raw(&a, lane), op.name, raw(&b, lane), got)
				}
			}
		}
	}
}

func honest(count int) []*Verification { return signedBy(count, count) }

func signedBy(keys, count int) (verifications []*Verification) {
	for i := range count {
		key, message := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i%keys)), fmt.Appendf(nil, "%220d", i)
		verifications = append(verifications, &Verification{Key: (*[32]byte)(key[32:]), Body: message, Signature: ed25519.Sign(key, message)})
	}
	return verifications
}

// BenchmarkCheck's group of one is crypto/ed25519, unless the key is busy.
func BenchmarkCheck(b *testing.B) {
	for _, keys := range []int{4096, 2} {
		verifications := signedBy(keys, 4096)
		for _, together := range []int{1, 2, 4, lanes, mostPasses * lanes} {
			b.Run(fmt.Sprintf("%d keys/%d", keys, together), func(b *testing.B) {
				for at := 0; b.Loop(); at = (at + together) % len(verifications) {
					Check(verifications[at : at+together])
					if !verifications[at].Genuine {
						b.Fatal("an honest signature failed")
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*together), "ns/signature")
			})
		}
	}
}

func BenchmarkNewTable(b *testing.B) {
	key := honest(1)[0].Key
	for b.Loop() {
		newNegatedTable(key, keyBits)
	}
}
