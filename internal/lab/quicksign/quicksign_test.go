package quicksign

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"github.com/weirlog/weir/internal/signature"
	"github.com/weirlog/weir/internal/signature/digests"
)

func newJob(random *rand.ChaCha8, length int) (Job, ed25519.PrivateKey) {
	var seed [ed25519.SeedSize]byte
	buffer := make([]byte, Room+length)
	_, _ = random.Read(seed[:]) // it never fails
	_, _ = random.Read(buffer)
	private := ed25519.NewKeyFromSeed(seed[:])
	return Job{Key: new(NewKey(seed, [32]byte(private[32:]))), Nonce: random.Uint64(), Buffer: buffer}, private
}

func TestTheStandardLibraryAcceptsEveryLengthInAnyCompany(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for length := range 300 {
		jobs := make([]Job, 1+random.Uint64()%Lanes)
		for i := range jobs {
			jobs[i], _ = newJob(random, (length+67*i)%300)
		}
		Sign(jobs)
		for i, j := range jobs {
			if !ed25519.Verify(j.Key.public[:], j.Buffer[Room:], j.Signature[:]) {
				t.Fatalf("the signature of %d bytes, in lane %d of %d, is wrong", len(j.Buffer)-Room, i, len(jobs))
			}
		}
	}
}

func TestScalarsAgreeWithTheLibraryAtTheirExtremes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() (d digests.Digest, s *edwards25519.Scalar) {
		var bytes []byte
		for i := range d {
			d[i] = []uint64{0, 1, math.MaxUint64, order[i%4], random.Uint64()}[random.IntN(5)]
			bytes = binary.LittleEndian.AppendUint64(bytes, d[i])
		}
		s, _ = new(edwards25519.Scalar).SetUniformBytes(bytes)
		return d, s
	}
	for range 20_000 {
		d, k := draw()
		_, secret := draw()
		_, r := draw()
		f := newFactor(secret)
		if got, want := f.multiplyAdd(&d, new(scalarOf(r))), scalarOf(k.MultiplyAdd(k, secret, r)); got != want {
			t.Fatalf("with the digest %x, got %x, want %x", d, got, want)
		}
	}
}

func TestNoClientCanReachThisPackage(t *testing.T) {
	list, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../../../api/...", "../../../client/...", "../../../outbox/...").Output()
	if err != nil || !strings.Contains(string(list), "crypto/ed25519") || strings.Contains(string(list), "quicksign") {
		t.Errorf("they depend on %s, %v", list, err)
	}
}

// Each iteration is Lanes signatures, of messages as long as a JSON transfer's.
func BenchmarkSignatures(b *testing.B) {
	random, jobs, keys := rand.NewChaCha8([32]byte{}), make([]Job, Lanes), make([]ed25519.PrivateKey, Lanes)
	for i := range jobs {
		jobs[i], keys[i] = newJob(random, 260)
	}
	for name, sign := range map[string]func(){
		"together": func() { Sign(jobs) },
		"singly": func() {
			for i := range jobs {
				Sign(jobs[i : i+1])
			}
		},
		"ordinary": func() {
			for i := range jobs {
				copy(jobs[i].Signature[:], ed25519.Sign(keys[i], jobs[i].Buffer[Room:]))
			}
		},
	} {
		b.Run(name+"/sign", func(b *testing.B) {
			for b.Loop() {
				sign()
			}
		})
		b.Run(name+"/check", func(b *testing.B) {
			sign()
			var verifications []*signature.Verification
			for i := range jobs {
				verifications = append(verifications, &signature.Verification{Key: &jobs[i].Key.public, Body: jobs[i].Buffer[Room:], Signature: jobs[i].Signature[:]})
			}
			for b.Loop() {
				signature.Check(verifications)
			}
			if !verifications[0].Genuine {
				b.Error("a validator would turn it down")
			}
		})
	}
}
