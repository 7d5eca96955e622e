package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"
)

var (
	cases = flag.Int("cases", 6000, "how many signatures to compare with crypto/ed25519, at each width")
	seed  = flag.Uint64("seed", 1, "the seed of those signatures")
)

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

// eachWay runs a test at each width that this processor has.
func eachWay(t *testing.T, test func(*testing.T)) {
	most := widest
	defer func() { widest = most }()
	for _, widest = range []width{plain, avx2, ifma} {
		if widest <= most {
			t.Run(fmt.Sprint("width ", widest), test)
		}
	}
}

func TestEveryVerdictIsTheStandardLibrarys(t *testing.T) { eachWay(t, testVerdicts) }

// startAfresh forgets all keys, and makes room for so many.
func startAfresh(t testing.TB, most int) {
	usual := known
	forgetKnown(most)
	busy = busyKeys{}
	t.Cleanup(func() { known, busy = usual, busyKeys{} })
}

func forgetKnown(most int) {
	fresh := newKnownKeys(most)
	known = func() *knownKeys { return fresh }
}

func isKnown(key *[32]byte) bool { return firstWith(key, known().chain(key).Load()) != nil }

func isBusy(key *[32]byte) bool { return busy.current()[*key].large != nil }

// makeBusy does nothing for a key that is not on the curve.
func makeBusy(key *[32]byte) {
	jobs := []job{{Verification: &Verification{Key: key}}}
	if workspaces.New().(*workspace).findSmallTables(jobs); jobs[0].small.onCurve {
		busy.add(jobs[0].small)
	}
}

// Of the keys that sign again and again, the first few are busy, and the rest are too many to keep.
func testVerdicts(t *testing.T) {
	const busyOnes = 4
	startAfresh(t, 16)
	f := newForger(*seed)
	var secrets [24]*edwards25519.Scalar
	var keys [len(secrets)][]byte
	var all, genuine, ofBusy, ofKnown int
	for round := 0; all < *cases; round++ {
		for at := range keys {
			if round == 0 || f.IntN(32) == 0 {
				if secrets[at], keys[at] = f.point(); at < busyOnes {
					makeBusy((*[32]byte)(keys[at]))
				}
			}
		}
		if round%32 == 0 {
			forgetKnown(16)
		}
		verifications, oldPart, among := make([]*Verification, 1+f.IntN(1+f.IntN(150))), f.Float64()*1.5, []int{busyOnes, 12, len(keys)}[f.IntN(3)]
		for i := range verifications {
			if at := f.IntN(among); f.Float64() < oldPart {
				verifications[i] = f.verificationBy(secrets[at], keys[at])
			} else {
				verifications[i] = f.verification()
			}
			if key := verifications[i].Key; isBusy(key) {
				ofBusy++
			} else if isKnown(key) {
				ofKnown++
			}
		}
		all, genuine = all+len(verifications), genuine+compare(t, verifications)
	}
	t.Logf("of %d, %d are genuine, %d have large tables, and %d have kept small ones", all, genuine, ofBusy, ofKnown)
	if min(genuine, all-genuine, ofBusy, all-ofBusy-ofKnown) < all/5 || ofKnown < all/20 {
		t.Error("one kind is too rare for the test to show much")
	}
}

// Signatures never bring a scalar to its extremes, since k is a hash.
func TestCombsMultiplyByExtremeScalars(t *testing.T) { eachWay(t, testCombs) }

func testCombs(t *testing.T) {
	f, w := newForger(4), workspaces.New().(*workspace)
	scalars := []*big.Int{new(big.Int).Sub(order, big.NewInt(1)), new(big.Int).Sub(order, big.NewInt(2))}
	for bit := range uint(253) {
		power := new(big.Int).Lsh(big.NewInt(1), bit)
		scalars = append(scalars, power, new(big.Int).Sub(power, big.NewInt(1)))
	}
	for _, shape := range []comb{smallComb, busyComb, baseComb} {
		secret, _ := new(edwards25519.Scalar).SetUniformBytes(f.bytes(64))
		point := new(edwards25519.Point).ScalarBaseMult(secret)
		point.Add(point, f.small[f.IntN(8)])
		table := newTable(shape, (*[32]byte)(new(edwards25519.Point).Negate(point).Bytes()))
		from := tables(slices.Repeat([]*entry{&table[0]}, lanes))
		clear(w.ofKey[:])
		for some := range slices.Chunk(scalars, lanes) {
			for lane, n := range some {
				shape.choose(&w.ofKey, lane, (*[32]byte)(littleEndian(n)))
			}
			w.sum.setIdentity(fieldFor(len(some)))
			w.sum.addProducts(shape, &from, &w.ofKey, &w.addend)
			for lane, n := range some {
				w.x[0], w.y[0], w.z[0] = w.sum.reduced(&w.sum.x, lane), w.sum.reduced(&w.sum.y, lane), w.sum.reduced(&w.sum.z, lane)
				scalar, _ := new(edwards25519.Scalar).SetCanonicalBytes(littleEndian(n))
				v := &Verification{Signature: new(edwards25519.Point).ScalarMult(scalar, point).Bytes()}
				if w.compareSums([]job{{v, keyTables{small: &smallTable{onCurve: true}}}}); !v.Genuine {
					t.Fatalf("a comb of %+v gives the wrong product of %x", shape, n)
				}
			}
		}
	}
}

func forgeriesOf(verifications []*Verification) (forged []*Verification) {
	for _, v := range verifications {
		forged = append(forged, &Verification{Key: v.Key, Signature: v.Signature})
	}
	return forged
}

func TestOnlyGenuineSignaturesEarnALargeTable(t *testing.T) {
	startAfresh(t, 16)
	some := slices.Repeat(honest(1), checksForALargeTable)
	if Check(forgeriesOf(some)); len(busy.current()) != 0 {
		t.Fatal("forgeries earned a table")
	}
	if Check(some); !isBusy(some[0].Key) {
		t.Fatal("a busy key has no table")
	}
	for _, other := range honest(mostLargeTables + 1) {
		makeBusy(other.Key)
	}
	if len(busy.current()) != mostLargeTables || isBusy(some[0].Key) {
		t.Fatalf("the oldest table did not make room, and there are %d", len(busy.current()))
	}
}

func TestOnlyGenuineSignaturesDecideWhichSmallTablesAreKept(t *testing.T) {
	const room = 8
	startAfresh(t, room)
	all := honest(2 * room)
	steady, idle, late := all[:room/2], all[room/2:room], all[room:]
	kept := func(some []*Verification) (count int) {
		for _, v := range some {
			if isKnown(v.Key) {
				count++
			}
		}
		return count
	}
	if Check(forgeriesOf(all)); kept(all) != 0 {
		t.Fatal("forgeries brought tables in")
	}
	Check(all[:room])
	for range 4 * offersForATry {
		Check(forgeriesOf(late))
	}
	if kept(all[:room]) != room {
		t.Fatal("forgeries put tables out")
	}
	for range 8 * offersForATry {
		Check(slices.Concat(steady, forgeriesOf(idle), late))
	}
	if kept(steady) != len(steady) || kept(idle) != 0 || kept(late) != len(idle) {
		t.Errorf("kept are %d steady keys, %d that only a forger names, and %d late ones", kept(steady), kept(idle), kept(late))
	}
}

func TestTablesComeAndGoUnderOtherChecks(t *testing.T) {
	startAfresh(t, 4)
	signed := honest(32)
	var callers sync.WaitGroup
	for caller := range uint64(4) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(caller, 5))
			for range 60 {
				var some []*Verification
				for range lanes {
					some = append(some, new(*signed[random.IntN(len(signed))]))
				}
				some[0].Body = nil
				Check(some)
				if some[0].Genuine || slices.ContainsFunc(some[1:], func(v *Verification) bool { return !v.Genuine }) {
					t.Error("a verdict is wrong")
				}
			}
		})
	}
	callers.Wait()
}

// Numbers that are not a point could give a z of zero, and a group shares its inversions.
func TestAKeyOffTheCurveCannotSpoilItsGroup(t *testing.T) {
	eachWay(t, func(t *testing.T) {
		startAfresh(t, 16)
		verifications, off := honest(2*lanes), &[32]byte{2}
		if _, err := new(edwards25519.Point).SetBytes(off[:]); err == nil {
			t.Fatal("the key is on the curve")
		}
		// This signature would pass for the identity, which stands in for such a key.
		verifications[3] = &Verification{Key: off, Signature: []byte{1, 63: 0}}
		if genuine := compare(t, verifications); genuine != len(verifications)-1 || isKnown(off) {
			t.Errorf("%d are genuine", genuine)
		}
	})
}

// Under the identity as a key, any s has a signature, so only its range decides.
func TestAnSIsRefusedFromTheGroupsOrderUp(t *testing.T) {
	var verifications []*Verification
	for _, word := range []uint{0, 64, 128, 192} {
		for _, step := range []int64{-1, 0, 1} {
			s := littleEndian(new(big.Int).Add(order, new(big.Int).Lsh(big.NewInt(step), word)))
			reduced, _ := new(edwards25519.Scalar).SetUniformBytes(slices.Concat(s, make([]byte, 32)))
			commitment := new(edwards25519.Point).ScalarBaseMult(reduced).Bytes()
			verifications = append(verifications, &Verification{Key: &[32]byte{1}, Signature: slices.Concat(commitment, s)})
		}
	}
	if genuine := compare(t, verifications); genuine != len(verifications)/3 {
		t.Errorf("%d of %d are genuine", genuine, len(verifications))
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

func honest(count int) []*Verification { return signedBy(count, count) }

func signedBy(keys, count int) (verifications []*Verification) {
	for i := range count {
		key, message := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i%keys)), fmt.Appendf(nil, "%220d", i)
		verifications = append(verifications, &Verification{Key: (*[32]byte)(key[32:]), Body: message, Signature: ed25519.Sign(key, message)})
	}
	return verifications
}

// BenchmarkCheck takes each path. GODEBUG=cpu.avx512f=off times it with AVX2, and cpu.avx2=off as well with no vectors.
func BenchmarkCheck(b *testing.B) {
	for _, kind := range []struct {
		name       string
		keys, room int
	}{{"new keys", 4096, 1}, {"known keys", 32768, mostSmallTables}, {"busy keys", 2, 2}} {
		verifications := signedBy(kind.keys, max(kind.keys, 4*checksForALargeTable))
		startAfresh(b, kind.room)
		if kind.room >= kind.keys { // in another order, so that the tables do not lie in the order of their use
			mixed := slices.Clone(verifications)
			rand.New(rand.NewPCG(6, 0)).Shuffle(len(mixed), reflect.Swapper(mixed))
			Check(mixed)
		}
		for _, together := range []int{1, 2, 4, lanes, groupSize} {
			b.Run(fmt.Sprintf("%s/%d", kind.name, together), func(b *testing.B) {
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

func BenchmarkStandardLibrary(b *testing.B) {
	v := honest(1)[0]
	for b.Loop() {
		ed25519.Verify(v.Key[:], v.Body, v.Signature)
	}
}

func BenchmarkLargeTable(b *testing.B) {
	key := honest(1)[0].Key
	for b.Loop() {
		newTable(busyComb, key)
	}
}
