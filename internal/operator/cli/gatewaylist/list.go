// Package gatewaylist reads lists of gateways from CSV files, and registers them.
package gatewaylist

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/protocol/state"
)

// Limits on one file.
const (
	// maxStreamBytes ends a list that has no size. A file needs no limit, and the list that confirms the keys cannot be split.
	maxStreamBytes  = 512 << 20
	maxKeyFileBytes = 1 << 20
	// headerWithin is how many rows may stand above the header, such as a title.
	headerWithin     = 20
	maxProblemsShown = 10
)

// Row is one gateway of a file.
type Row struct {
	api.NewGateway
	Line int // zero for a gateway from the command line
}

// List is a whole file, checked.
type List struct {
	Rows []Row
	// Ignored names the columns that mean nothing to Weir.
	Ignored []string
}

// columns holds each field's place in a row, or -1.
type columns struct{ name, key, weight, count int }

// Read reads a file with a header row that has the columns name and public_key,
// and perhaps weight. Its error lists the first few bad rows.
func Read(r io.Reader) (*List, error) {
	limit := maxStreamBytes
	if file, ok := r.(*os.File); ok {
		if info, err := file.Stat(); err == nil {
			limit = max(limit, 2*int(info.Size())) // UTF-16 can grow by half
		}
	}
	text, err := readText(r, limit)
	if err != nil {
		return nil, err
	}
	// "CSV (Macintosh)" ends its rows with a bare carriage return.
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	// The separator is whichever one makes a header appear.
	var nearest halfHeader
	for _, separator := range ",;\t|" {
		rows := csv.NewReader(bytes.NewReader(text))
		rows.Comma, rows.FieldsPerRecord, rows.ReuseRecord = separator, -1, true
		rows.TrimLeadingSpace = separator != '\t'
		list := new(List)
		at, err := list.findHeader(rows, &nearest)
		if errors.Is(err, errNoHeader) {
			continue
		}
		if err == nil {
			err = list.readRows(rows, at)
		}
		if err != nil {
			return nil, err
		}
		return list, nil
	}
	return nil, cmp.Or(nearest.err, errNoHeader)
}

func readText(r io.Reader, maxBytes int) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), int64(maxBytes)+1))
	if len(text) > maxBytes {
		return nil, fmt.Errorf("the file is over the limit of %d MiB", maxBytes>>20)
	}
	if bytes.IndexByte(text, 0) >= 0 {
		return nil, errors.New("the file has a zero byte, as UTF-32 has, and UTF-16 with no byte-order mark; save it as UTF-8")
	}
	return text, err
}

// halfHeader is the widest row seen that has only one of the two needed columns.
type halfHeader struct {
	cells int
	err   error
}

func (h *halfHeader) consider(line int, at columns, others []string) {
	if at.name < 0 && at.key < 0 || at.count <= h.cells {
		return
	}
	missing := "name"
	if at.key < 0 {
		missing = "public_key"
	}
	h.cells, h.err = at.count, fmt.Errorf("line %d: the header has no column %q", line, missing)
	if len(others) > 0 {
		h.err = fmt.Errorf("%w; if it is one of %.60q, rename that", h.err, others[:min(len(others), maxProblemsShown)])
	}
}

var errNoHeader = errors.New("no header row with the columns \"name\" and \"public_key\"; the file must begin with one such as name,public_key,weight")

func (r *List) findHeader(rows *csv.Reader, nearest *halfHeader) (columns, error) {
	keyAbove := 0 // the line of the first row that holds a key
	for range headerWithin {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		at := columns{-1, -1, -1, len(cells)}
		var ignored []string
		var twice string
		for i, cell := range cells {
			switch place := at.placeOf(cell); {
			case place == nil && strings.TrimSpace(cell) != "":
				ignored = append(ignored, cell)
			case place != nil && *place >= 0:
				twice = cell
			case place != nil:
				*place = i
			}
		}
		if err != nil {
			continue
		}
		line, _ := rows.FieldPos(0)
		if at.name < 0 || at.key < 0 {
			if nearest.consider(line, at, ignored); keyAbove == 0 && slices.ContainsFunc(cells, isKey) {
				keyAbove = line
			}
			continue
		}
		if keyAbove > 0 {
			return at, fmt.Errorf("line %d: this gateway stands above the header, which is on line %d; move the header to the top", keyAbove, line)
		}
		for !filled(strings.TrimSpace(cells[at.count-1])) { // a final separator makes no column
			at.count--
		}
		if twice != "" {
			return at, fmt.Errorf("line %d: the column %q repeats an earlier one", line, twice)
		}
		r.Ignored = ignored
		return at, nil
	}
	return columns{}, errNoHeader
}

func isKey(cell string) bool {
	_, err := ParsePublicKey(strings.TrimSpace(cell))
	return err == nil
}

func (c *columns) placeOf(heading string) *int {
	switch strings.NewReplacer(" ", "", "_", "", "-", "").Replace(strings.ToLower(strings.TrimSpace(heading))) {
	case "name", "gateway":
		return &c.name
	case "publickey":
		return &c.key
	case "weight":
		return &c.weight
	}
	return nil
}

func (r *List) readRows(rows *csv.Reader, at columns) error {
	var problems problems
	seen := map[string]int{}
	for {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return errors.Join(problems.err(), err) // after a broken quote, rows have no edges
		}
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		if !slices.ContainsFunc(cells, filled) {
			continue
		}
		line, _ := rows.FieldPos(0)
		gateway, err := at.parse(cells)
		earlier, repeated := seen[gateway.Name]
		switch {
		case err != nil:
			problems.add(line, err)
		case repeated:
			if first := r.Rows[earlier]; first.Weight != gateway.Weight || !bytes.Equal(first.PublicKey, gateway.PublicKey) {
				problems.add(line, fmt.Errorf("%s is also on line %d, with another key or weight", gateway.Name, first.Line))
			}
		default:
			seen[gateway.Name] = len(r.Rows)
			r.Rows = append(r.Rows, Row{gateway, line})
		}
	}
	if problems.count == 0 && len(r.Rows) == 0 {
		return errors.New("no gateways under the header")
	}
	return problems.err()
}

func filled(cell string) bool { return cell != "" }

func (c columns) parse(cells []string) (gateway api.NewGateway, err error) {
	cell := func(i int) string {
		if i < 0 || i >= len(cells) {
			return ""
		}
		return cells[i]
	}
	if len(cells) > c.count && slices.ContainsFunc(cells[c.count:], filled) {
		return gateway, fmt.Errorf("%d cells under %d headings", len(cells), c.count)
	}
	gateway.Name = strings.Clone(cell(c.name))
	if err := CheckName(gateway.Name); err != nil {
		return gateway, err
	}
	if gateway.PublicKey, err = ParsePublicKey(cell(c.key)); err != nil {
		return gateway, err
	}
	if gateway.Weight = 1; cell(c.weight) != "" {
		gateway.Weight, err = ParseWeight(cell(c.weight))
	}
	return gateway, err
}

// CheckName says what is wrong with a name, if anything.
func CheckName(name string) error {
	if !api.ValidName(name) {
		return fmt.Errorf("the name %.80q is not %s", name, api.NameRule)
	}
	return nil
}

var (
	decimal = regexp.MustCompile(`^\+?[0-9]*[.,]?[0-9]+([eE][-+]?[0-9]+)?$`)
	grouped = regexp.MustCompile(`^\+?[1-9][0-9]{0,2}[.,][0-9]{3}$`)
)

// ParseWeight reads a positive number, with a decimal point or a decimal comma.
func ParseWeight(text string) (float64, error) {
	if grouped.MatchString(text) {
		return 0, fmt.Errorf("the weight %s could be in thousands or not; drop the separator, or add a decimal place", text)
	}
	weight, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	if err != nil || !decimal.MatchString(text) {
		return 0, fmt.Errorf("the weight %.40q is not a plain number above zero, such as 2.5 or 1000", text)
	}
	if bad, ok := errors.AsType[*api.Error](state.Validate(&api.Command{SetWeight: &api.SetWeight{Weight: weight}})); ok {
		return 0, fmt.Errorf("the weight %.40q %s", text, bad.Message)
	}
	return weight, nil
}

// problems gathers what is wrong with a file's rows.
type problems struct {
	shown []string
	count int
}

func (p *problems) add(line int, err error) {
	if p.count++; p.count > maxProblemsShown {
		return
	}
	if line > 0 {
		err = fmt.Errorf("line %d: %w", line, err)
	}
	p.shown = append(p.shown, err.Error())
}

func (p *problems) err() error {
	switch {
	case p.count == 0:
		return nil
	case p.count > len(p.shown):
		return fmt.Errorf("%s\nand %d more bad rows", strings.Join(p.shown, "\n"), p.count-len(p.shown))
	}
	return errors.New(strings.Join(p.shown, "\n"))
}

// ReadFile is Read for a path, or for standard input if that is "-".
func ReadFile(path string) (list *List, err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return nil, cli.Usage(err)
		}
		defer file.Close()
	}
	if list, err = Read(file); err != nil {
		return nil, cli.Usagef("nothing was imported from %s:\n%w", path, err)
	}
	return list, nil
}

// Gateways yields the rows as the cluster would list them. It never yields an error.
func (r *List) Gateways(yield func(api.Gateway, error) bool) {
	for _, row := range r.Rows {
		if !yield(api.Gateway{Name: row.Name, Weight: row.Weight, Keys: [][]byte{row.PublicKey}}, nil) {
			return
		}
	}
}
