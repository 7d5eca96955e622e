package record

// A template is the outline of the last payload that was scanned. Most payloads have
// the same as their neighbour, and to follow it takes a quarter of the time of a scan.
type template struct {
	steps []templateStep
	// end is the text after the last value, and outline the whole as it is stored. It is empty if there is no template.
	end, outline span
}

// templateStep is some text, and the value that follows it.
type templateStep struct {
	text   span
	field  uint32
	quoted bool
}

// follow takes the values out of the payload that ends the data, if it has the template's outline.
func (s *splitter) follow(data []byte, at int) (fits bool) {
	t, in, found := &s.template, scanner{data: data}, s.found
	for _, step := range t.steps {
		start := at + int(step.text.length)
		if start > len(data) || string(data[at:start]) != string(step.text.of(data)) {
			return false
		}
		if step.quoted {
			at = in.closingQuote(start)
		} else {
			at = in.runEnd(start)
		}
		found = append(found, value{spanOf(start, at), step.field})
	}
	if fits = t.outline.length > 0 && string(data[at:]) == string(t.end.of(data)); fits {
		s.found = append(found, value{t.outline, outlineField})
	}
	return fits
}

// Splitting beats every other form for so many payloads or more, if they are regular.
const leastRegular = 64

// beginsRegular tries the first few of leastRegular payloads or more, which spares a scan of all that have no outline in common.
func (s *splitter) beginsRegular(payloads []byte, lengths []uint64) bool {
	const sample = leastRegular / 2
	s.findValues(payloads, lengths[:sample])
	return 2*s.followed >= sample
}

// wasRegular reports whether most payloads of the last run fitted a template, and splitting alone took out half of their bytes.
func (s *splitter) wasRegular(payloadBytes, count int) bool {
	return 4*s.followed >= 3*count && 2*len(s.split) <= payloadBytes
}

// isLargelyOutline is true of a payload whose names and punctuation take a third of it, so that it is no noise.
func isLargelyOutline(payload []byte) bool {
	valueBytes := 0
	for in, found := newScanner(payload, 0), true; found; {
		var start, end int
		start, end, found = in.next()
		valueBytes += end - start
	}
	return 3*valueBytes < 2*len(payload)
}
