package payload

import (
	"encoding/binary"
	"strconv"
	"time"
)

// Encodings holds the sources of realistic transfers, by their names in a scenario.
var Encodings = map[string]Source{
	"json": encoding(appendJSON), "iso20022": encoding(appendISO20022), "binary": encoding(appendBinary),
}

type encoding func(dst []byte, t transfer) []byte

func (e encoding) Append(dst []byte, w Write) []byte { return e(dst, newTransfer(w)) }

// Sizes measures a sample, and leaves room for rarer fields.
func (e encoding) Sizes() (mean float64, most int) {
	const samples, spareBytes = 1000, 64
	var d dice
	var payload []byte
	for range samples {
		payload = e.Append(payload[:0], Write{Gateway: d.next(), Noise: d.next()})
		mean, most = mean+float64(len(payload)), max(most, len(payload))
	}
	return mean / samples, most + spareBytes
}

func (t *transfer) appendAmount(dst []byte) []byte {
	return appendDigits(append(strconv.AppendUint(dst, t.cents/100, 10), '.'), t.cents, 2)
}

// appendCreated gives RFC 3339 with milliseconds, in a fraction of the time that a layout takes.
func (t *transfer) appendCreated(dst []byte) []byte {
	year, month, day := t.created.Date()
	hour, minute, second := t.created.Clock()
	millis := t.created.Nanosecond() / 1e6
	dst = appendPair(appendPair(dst, year/100), year)
	dst = appendPair(append(appendPair(append(dst, '-'), int(month)), '-'), day)
	dst = appendPair(append(appendPair(append(dst, 'T'), hour), ':'), minute)
	dst = append(appendPair(append(dst, ':'), second), '.', '0'+byte(millis/100))
	return append(appendPair(dst, millis), 'Z')
}

func add(dst []byte, texts ...string) []byte {
	for _, text := range texts {
		dst = append(dst, text...)
	}
	return dst
}

func appendJSON(dst []byte, t transfer) []byte {
	dst = t.reference.append(append(dst, `{"reference":"`...))
	dst = t.debtor.appendIBAN(append(dst, `","debtor":"`...))
	dst = t.creditor.appendIBAN(append(dst, `","creditor":"`...))
	dst = t.appendAmount(append(dst, `","amount":"`...))
	dst = append(append(dst, `","currency":"`...), t.creditor.currency...)
	dst = t.appendCreated(append(dst, `","created":"`...))
	dst = append(append(dst, `","purpose":"`...), purposes[t.purpose]...)
	dst = append(append(dst, `","channel":"`...), channels[t.channel]...)
	return append(dst, `"}`...)
}

// appendISO20022 gives a pacs.008 credit transfer with one transaction.
func appendISO20022(dst []byte, t transfer) []byte {
	const hex = "0123456789abcdef"
	d := &t.dice
	dst = add(dst, `<?xml version="1.0" encoding="UTF-8"?><Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">`)
	dst = t.creditor.appendBIC(add(dst, `<FIToFICstmrCdtTrf><GrpHdr><MsgId>`))
	dst = appendDrawn(add(dst, "-"), d, capitals, 10)
	dst = t.appendCreated(add(dst, `</MsgId><CreDtTm>`))
	dst = add(dst, `</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>`)
	dst = t.reference.append(add(dst, `<CdtTrfTxInf><PmtId><EndToEndId>`))
	dst = appendDrawn(add(dst, `</EndToEndId><UETR>`), d, hex, 8)
	dst = appendDrawn(add(dst, "-"), d, hex, 4)
	dst = appendDrawn(add(dst, "-4"), d, hex, 3)
	dst = appendDrawn(appendDrawn(add(dst, "-"), d, hex[8:12], 1), d, hex, 3)
	dst = appendDrawn(add(dst, "-"), d, hex, 12)
	dst = t.appendAmount(add(dst, `</UETR></PmtId><IntrBkSttlmAmt Ccy="`, t.creditor.currency, `">`))
	dst = t.created.AppendFormat(add(dst, `</IntrBkSttlmAmt><IntrBkSttlmDt>`), time.DateOnly)
	dst = t.debtor.appendName(add(dst, `</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>`))
	dst = t.debtor.appendIBAN(add(dst, `</Nm></Dbtr><DbtrAcct><Id><IBAN>`))
	dst = t.debtor.appendBIC(add(dst, `</IBAN></Id></DbtrAcct><DbtrAgt><FinInstnId><BICFI>`))
	dst = t.creditor.appendBIC(add(dst, `</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>`))
	dst = t.creditor.appendName(add(dst, `</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>`))
	dst = t.creditor.appendIBAN(add(dst, `</Nm></Cdtr><CdtrAcct><Id><IBAN>`))
	dst = t.reference.append(add(dst, `</IBAN></Id></CdtrAcct><Purp><Cd>`, purposes[t.purpose], `</Cd></Purp><RmtInf><Ustrd>Order `))
	dst = appendDigits(add(dst, " customer "), d.next(), 7)
	return add(dst, `</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`)
}

// appendBinary gives fixed-width numbers, and then the reference with its length.
func appendBinary(dst []byte, t transfer) []byte {
	const version = 1
	order := binary.BigEndian
	dst = order.AppendUint16(append(dst, version, byte(t.purpose), byte(t.channel)), t.creditor.currencyNumber)
	dst = order.AppendUint64(order.AppendUint64(dst, t.cents), uint64(t.created.UnixMilli()))
	for _, a := range [...]*account{&t.debtor, &t.creditor} {
		dst = order.AppendUint64(order.AppendUint64(add(dst, a.code), a.bank), a.number)
	}
	length := len(dst)
	dst = t.reference.append(append(dst, 0))
	dst[length] = byte(len(dst) - length - 1)
	return dst
}
