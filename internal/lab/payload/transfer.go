package payload

import (
	"math"
	"slices"
	"time"
)

// transfer is a customer's payment to a merchant. What compresses in real
// records does here, and no more: customers never repeat, each merchant has its
// own account, clock and style of reference, and amounts span six powers of ten.
type transfer struct {
	debtor, creditor account
	cents            uint64
	created          time.Time
	purpose, channel int
	reference        reference
	dice             dice // for what only some encodings hold
}

type country struct {
	code, currency string
	currencyNumber uint16
	// The digits of an IBAN's bank code and account number.
	bankDigits, accountDigits int
}

var (
	countries = []country{
		{"DE", "EUR", 978, 8, 10}, {"FR", "EUR", 978, 10, 13}, {"ES", "EUR", 978, 8, 12}, {"PL", "PLN", 985, 8, 16},
		{"BE", "EUR", 978, 3, 9}, {"AT", "EUR", 978, 5, 11}, {"SE", "SEK", 752, 3, 17}, {"CH", "CHF", 756, 5, 12},
		{"PT", "EUR", 978, 8, 13}, {"DK", "DKK", 208, 4, 10}, {"CZ", "CZK", 203, 4, 16}, {"FI", "EUR", 978, 3, 11},
	}
	purposes = []string{"GDDS", "SCVE", "SUPP", "GDSV", "SUBS", "UBIL", "RENT", "INSU", "TRAD", "MDCS", "AIRB", "OTHR"}
	channels = []string{"pos", "web", "app", "invoice", "phone"}
	prefixes = []string{"INV-", "ORD-", "", "R", "POS", "TX", "PAY-", "B-"}

	monthEnd = time.Date(2030, time.January, 31, 17, 0, 0, 0, time.UTC)
)

const (
	banksPerCountry = 400
	// An account number has this many digits that vary. Longer ones start with zeros.
	accountNumbers = 1e10
	capitals       = "ABCDEFGHJKLMNPQRSTUVWXYZ23456789"
)

type account struct {
	*country
	bank, number uint64
	holder       dice // draws the name
}

func newAccount(d *dice, home int) account {
	c := &countries[home]
	bank := Mix(uint64(home*banksPerCountry+d.skewed(banksPerCountry)+1)) % uint64(math.Pow10(c.bankDigits))
	return account{c, bank, d.next() % uint64(min(accountNumbers, math.Pow10(c.accountDigits))), dice(d.next())}
}

func (a *account) appendIBAN(dst []byte) []byte {
	// The check digits are ISO 7064's: the first four characters go last, and a letter counts as two digits.
	remainder := (a.bank%97*(uint64(math.Pow10(a.accountDigits))%97) + a.number) % 97
	remainder = ((remainder*100+uint64(a.code[0]-'A'+10))*100 + uint64(a.code[1]-'A'+10)) * 100 % 97
	dst = appendPair(append(dst, a.code[0], a.code[1]), 98-remainder)
	return appendDigits(appendDigits(dst, a.bank, a.bankDigits), a.number, a.accountDigits)
}

func (a *account) appendBIC(dst []byte) []byte {
	const letters = 24 // of capitals
	d := dice(a.bank)
	dst = append(appendDrawn(dst, &d, capitals[:letters], 4), a.code...)
	return append(appendDrawn(dst, &d, capitals, 2), "XXX"...)
}

// appendName makes up two words, which repeat less than real names do.
func (a *account) appendName(dst []byte) []byte {
	d := a.holder
	for word := range 2 {
		if word > 0 {
			dst = append(dst, ' ')
		}
		start := len(dst)
		for range 2 + d.below(2) + word {
			dst = appendDrawn(appendDrawn(dst, &d, "nrstlmdkhbgvpfjz", 1), &d, "aeiou", 1)
		}
		dst[start] -= 'a' - 'A'
	}
	return dst
}

// reference is the merchant's name for a transfer: a running number, or for a
// third of merchants a random token.
type reference struct {
	prefix string
	number uint64
	token  bool
}

func (r reference) append(dst []byte) []byte {
	dst = append(dst, r.prefix...)
	if r.token {
		d := dice(r.number)
		for range 12 { // as appendDrawn, without its divisions
			dst = append(dst, capitals[d.below(len(capitals))])
		}
		return dst
	}
	return appendDigits(dst, r.number, 10)
}

func newTransfer(w Write) transfer {
	merchant, d := dice(w.Gateway), dice(w.Noise)
	home := merchant.skewed(len(countries))
	t := transfer{creditor: newAccount(&merchant, home)}
	if d.below(100) < 15 {
		home = d.skewed(len(countries))
	}
	t.debtor = newAccount(&d, home)

	// A sum of three draws is near enough to normal, so amounts are log-normal around the merchant's usual one.
	exponent := 6 + float64(merchant.below(4000)+d.below(3000)+d.below(3000)+d.below(3000)-4500)/1000
	t.cents = uint64(math.Exp(exponent)) + 1
	switch d.below(10) {
	case 0, 1:
		t.cents += 100 - t.cents%100
	case 2, 3:
		t.cents += 99 - t.cents%100
	}

	skew, wait := merchant.below(4000)-2000, d.below(1500)
	t.created = monthEnd.Add(w.At + time.Duration(skew-wait)*time.Millisecond)
	t.purpose = (merchant.skewed(len(purposes)) + d.skewed(3)) % len(purposes)
	t.channel = (merchant.skewed(len(channels)) + d.skewed(2)) % len(channels)
	t.reference = reference{pick(&merchant, prefixes), uint64(merchant.below(1e8)) + uint64(w.Seq), merchant.below(3) == 0}
	if t.reference.token {
		t.reference.number = d.next()
	}
	t.dice = d
	return t
}

// appendDigits appends the last digits of n, with zeros before them if it has too few.
func appendDigits(dst []byte, n uint64, width int) []byte {
	start := len(dst)
	dst = slices.Grow(dst, width)[:start+width]
	digits := dst[start:]
	for ; width >= 2; width, n = width-2, n/100 {
		*(*[2]byte)(digits[width-2:]) = pairs[n%100]
	}
	if width == 1 {
		digits[0] = '0' + byte(n%10)
	}
	return dst
}

var pairs = func() (digits [100][2]byte) {
	for n := range digits {
		digits[n] = [2]byte{'0' + byte(n/10), '0' + byte(n%10)}
	}
	return digits
}()

// appendPair appends the last two digits of n.
func appendPair[T int | uint64](dst []byte, n T) []byte {
	return append(dst, pairs[n%100][0], pairs[n%100][1])
}

func appendDrawn(dst []byte, d *dice, alphabet string, count int) []byte {
	for range count {
		dst = append(dst, alphabet[d.below(len(alphabet))])
	}
	return dst
}
