package record

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/weirlog/weir/internal/lab/payload"
)

// A shape makes the payloads of one kind of traffic, for a merchant.
type shape struct {
	name string
	make func(m maker, merchant uint64) []byte
}

var shapes = []shape{
	// The splitter was tuned on these.
	{"json", fromLab("json")}, {"binary", fromLab("binary")}, {"optional", optionalJSON}, {"csv", cardCSV},
	// And only judged on these.
	{"nested", nestedJSON}, {"reordered", reorderedJSON}, {"indented", indentedJSON}, {"merchants", merchantsJSON},
	{"iso20022", fromLab("iso20022")}, {"attributes", attributesXML}, {"statement", statementCSV}, {"form", form},
	{"tagged", taggedBinary}, {"prose", prose}, {"mixed", mixed},
	{"base64", func(m maker, _ uint64) []byte { return base64.StdEncoding.AppendEncode(nil, m.noise()) }},
	{"noise", func(m maker, _ uint64) []byte { return m.noise() }},
}

// shaped makes a batch in which a few of 35,000 merchants recur.
func (m maker) shaped(count int, s shape) []Record {
	return m.typical(count, func() []byte { return s.make(m, payload.Mix(uint64(m.skewed(35_000))+1)) })
}

func (m maker) skewed(n int) int { return int(math.Pow(m.Float64(), 3) * float64(n)) }

func (m maker) oneOf(choices string) string {
	among := strings.Split(choices, "|")
	return among[m.skewed(len(among))]
}

func (m maker) cents() int { return int(math.Exp(7.5+1.5*m.NormFloat64())) + 1 }

func (m maker) moment() time.Time {
	return time.UnixMilli(1_800_000_000_000 + m.Int64N(4000)).UTC()
}

func (m maker) uuid() string {
	b := m.bytes(16)
	return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], []byte{0x40 | b[6]>>4, b[7]}, []byte{0x80 | b[8]>>2, b[9]}, b[10:])
}

func (m maker) person() string {
	return m.oneOf("Anna|Lukas|Marie|José|Sofia|Noah|Emma|Piotr|Chloé|Mehmet|Ingrid|Tomás|Wei|Fatima|Oliver|Zoë|Henrik|Giulia|Pavel|Amara") + " " +
		m.oneOf("Müller|Smith|García|Rossi|Nowak|Dubois|Jansen|Silva|Berg|Yılmaz|O'Brien|Novák|Schneider|Martin|Costa|Larsen|Kovács|Chen|Okafor|Weber") +
		m.oneOf("||||son|-Klein|ová|mann| Jr.")
}

func (m maker) words(most int) string {
	words := make([]string, 1+m.IntN(most))
	for i := range words {
		words[i] = m.oneOf("for|the|order|invoice|of|and|payment|January|rent|refund|delivery|thanks|monthly|service|deposit|balance|" +
			"second|repair|parts|tickets|membership|late|fee|blue|large|coffee|cable|kitchen|return|gift|school|trip|winter|tyres")
	}
	return strings.Join(words, " ")
}

func fromLab(encoding string) func(maker, uint64) []byte {
	return func(m maker, merchant uint64) []byte {
		return payload.Encodings[encoding].Append(nil, payload.Write{Gateway: merchant, Noise: m.Uint64(), Seq: m.Uint32N(50)})
	}
}

func optionalJSON(m maker, merchant uint64) []byte {
	p := fmt.Appendf(nil, `{"id":"%s","merchant_id":%d,"amount":%d,"currency":"%s","ts":%d,"captured":%v`,
		m.uuid(), merchant%1e7, m.cents(), m.oneOf("usd|eur|gbp|cad"), m.moment().UnixMilli(), m.IntN(10) > 0)
	if m.IntN(3) == 0 {
		p = fmt.Appendf(p, `,"customer":"%s"`, m.person())
	}
	if m.IntN(2) == 0 {
		p = fmt.Appendf(p, `,"last4":"%04d","brand":"%s"`, m.IntN(1e4), m.oneOf("visa|mastercard|amex"))
	}
	if m.IntN(4) == 0 {
		p = fmt.Appendf(p, `,"memo":"%s"`, m.words(6))
	}
	return append(p, '}')
}

func cardCSV(m maker, merchant uint64) []byte {
	return fmt.Appendf(nil, "%s,%015d,T%07d,%s******%04d,%.2f,%s,%06d,%s,%s\n", m.moment().Format("2006-01-02 15:04:05"),
		merchant%1e11, merchant%1e6+m.Uint64N(4), m.oneOf("411111|535522|492181|601100|374245|455673"), m.IntN(1e4),
		float64(m.cents())/100, m.oneOf("EUR|GBP|CHF"), m.IntN(1e6), m.oneOf("||TIP|CASHBACK"), m.oneOf("APPROVED|APPROVED|PARTIAL"))
}

func order(m maker, merchant uint64) map[string]any {
	items := make([]any, 1+m.skewed(6))
	for i := range items {
		items[i] = map[string]any{"sku": fmt.Sprintf("SKU-%05d", m.skewed(1e5)), "title": m.words(3), "qty": 1 + m.skewed(5), "price": float64(m.cents()) / 100}
	}
	o := map[string]any{
		"order": m.Uint32(), "shop": fmt.Sprintf("https://shop-%x.example/checkout?step=pay&v=2", merchant%1e6), "items": items,
		"buyer":  map[string]any{"name": m.person(), "address": map[string]any{"zip": fmt.Sprint(10000 + m.IntN(9e4)), "country": m.oneOf("DE|FR|NL|IT")}},
		"placed": m.moment().Format(time.RFC3339Nano), "coupon": nil,
	}
	if m.IntN(3) == 0 {
		o["note"] = fmt.Sprintf("%q,\n<%s> C:\\%s", m.words(3), m.words(2), m.words(1))
	}
	if m.IntN(4) == 0 {
		o["meta"] = fmt.Sprintf(`{"session":"%x","tries":[%d,%d]}`, m.bytes(6), m.IntN(3), m.IntN(900))
	}
	return o
}

func nestedJSON(m maker, merchant uint64) []byte { return must(json.Marshal(order(m, merchant))) }

func indentedJSON(m maker, merchant uint64) []byte {
	return must(json.MarshalIndent(order(m, merchant), "", "  "))
}

// reorderedJSON has its keys in a new order each time, as from a hash table.
func reorderedJSON(m maker, merchant uint64) []byte {
	pairs := []string{
		fmt.Sprintf(`"payer": "%012d"`, m.Int64N(1e12)), fmt.Sprintf(`"payee": "%012d"`, merchant%1e12), fmt.Sprintf(`"value": %d`, m.cents()),
		fmt.Sprintf(`"unit": "%s"`, m.oneOf("BRL|USD|MXN")), fmt.Sprintf(`"when": %d`, m.moment().Unix()), fmt.Sprintf(`"nonce": "%x"`, m.bytes(8)),
		fmt.Sprintf(`"rail": "%s"`, m.oneOf("instant|card|slip|wire")), fmt.Sprintf(`"risk": %.3f`, m.Float64()),
	}
	m.Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
	return []byte("{" + strings.Join(pairs, ", ") + "}")
}

// merchantsJSON comes from sixty programs, each with its own keys, order and styles.
func merchantsJSON(m maker, merchant uint64) []byte {
	program := newMaker(byte(math.Pow(float64(merchant%1000)/1000, 2) * 60))
	either := func(values ...any) string { return string(must(json.Marshal(values[program.IntN(len(values))]))) }
	at, cents := m.moment(), m.cents()
	pairs := []string{
		either("id", "txId", "transaction_id", "ref") + ":" + either(m.uuid(), m.Uint32(), fmt.Sprintf("tx_%x", m.bytes(7))),
		either("amount", "total", "amountMinor", "sum") + ":" + either(cents, float64(cents)/100, fmt.Sprint(float64(cents)/100)),
		either("currency", "ccy", "currencyCode") + ":" + either(m.oneOf("EUR|USD|GBP"), 978),
		either("time", "created_at", "timestamp", "date") + ":" + either(at.Unix(), at.UnixMilli(), at, at.Format(time.RFC1123)),
		either("to", "merchant", "account", "payee") + ":" + either(merchant%1e9, fmt.Sprintf("acct_%x", merchant)),
		either("from", "customer", "payer") + ":" + either(m.person(), m.Int64N(1e10), fmt.Sprintf("GB%02dNWBK%014d", m.IntN(98), m.Int64N(1e14))),
		either("status", "type", "kind") + ":" + either(m.oneOf("sale|refund|void"), m.oneOf("SETTLED|PENDING")),
		either("description", "memo", "text") + ":" + either(m.words(5), nil, ""),
	}
	program.Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
	return []byte("{" + strings.Join(pairs[:6+program.IntN(3)], ",") + "}")
}

func attributesXML(m maker, merchant uint64) []byte {
	p := fmt.Appendf(nil, "<sale store=\"%d\" till=\"%d\" at=\"%s\">\n", merchant%1e5, 1+m.skewed(12), m.moment().Format(time.RFC3339))
	for range 1 + m.skewed(5) {
		p = fmt.Appendf(p, "  <line ean=\"40%011d\" cents=\"%d\">%s</line>\n", payload.Mix(uint64(m.skewed(5000)))%1e11, m.cents(), m.words(3))
	}
	return fmt.Appendf(p, "  <tender type=\"%s\" auth=\"%X\"/>\n</sale>", m.oneOf("card|cash|voucher"), m.bytes(3))
}

func statementCSV(m maker, merchant uint64) []byte {
	cents := m.cents()
	return fmt.Appendf(nil, "%s;\"%s\";NL%02dRABO0%09d;%d,%02d;%s;\"%s, %d\";%d\r\n", m.moment().Format("02.01.2006"), m.person(),
		m.IntN(98), m.IntN(1e9), cents/100, cents%100, m.oneOf("C|D"), m.words(5), m.IntN(1e5), merchant%1e8)
}

func form(m maker, merchant uint64) []byte {
	return fmt.Appendf(nil, "mid=%d&order=%d&amount=%d&cur=%s&name=%s&ip=10.%d.%d.%d&mac=%x", merchant%1e8, m.IntN(1e7), m.cents(),
		m.oneOf("978|840|826"), strings.ReplaceAll(m.person(), " ", "+"), m.IntN(256), m.IntN(256), m.IntN(256), m.bytes(10))
}

// taggedBinary is as Protocol Buffers are: no field keeps its offset.
func taggedBinary(m maker, merchant uint64) (p []byte) {
	for i, text := range []string{m.person(), fmt.Sprintf("acct_%x", merchant), m.oneOf("EUR|USD"), m.words(4)} {
		p = append(append(p, byte(i+1)<<3|2, byte(len(text))), text...)
	}
	p = binary.AppendUvarint(append(p, 5<<3), uint64(m.cents()))
	return binary.AppendUvarint(append(p, 6<<3), uint64(m.moment().UnixMilli()))
}

func prose(m maker, _ uint64) []byte {
	return fmt.Appendf(nil, "%s paid %d for %s, and wrote: %s.", m.person(), m.cents(), m.words(8), m.words(20))
}

// mixed has each merchant send one of many formats, or encrypt.
func mixed(m maker, merchant uint64) []byte {
	all := []func(maker, uint64) []byte{
		fromLab("json"), fromLab("binary"), fromLab("iso20022"), optionalJSON, cardCSV, nestedJSON, merchantsJSON, merchantsJSON,
		attributesXML, statementCSV, form, taggedBinary, func(m maker, _ uint64) []byte { return m.noise() },
	}
	return all[merchant>>32%uint64(len(all))](m, merchant)
}
