package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxFileBytes is far above any real file, and stops a wrong path early.
const maxFileBytes = 1 << 20

// DecodeYAML reads the file's one document into the value that into points to.
// An unknown key, a repeated key or a value of the wrong kind is an error that
// names the file, the line and the key.
func DecodeYAML(path string, into any) error {
	_, err := decodeFile(path, into)
	return err
}

// DecodeNode is node.Decode with the checks of DecodeYAML, for use inside an
// UnmarshalYAML method.
func DecodeNode(node *yaml.Node, into any) error {
	_, err := decodeNode(node, into)
	return err
}

// lineError is an error whose message gives its line.
type lineError struct{ error }

func (e lineError) Unwrap() error { return e.error }

// LineErrorf describes a problem at a line of a document.
func LineErrorf(line int, format string, args ...any) error {
	return lineError{fmt.Errorf("line %d: %w", line, fmt.Errorf(format, args...))}
}

// keyLines maps the dotted keys of a document to their lines.
type keyLines map[string]int

// errorf describes a problem with a key, at its line if the file has the key.
func (l keyLines) errorf(key, format string, args ...any) error {
	err := fmt.Errorf("%s: %w", key, fmt.Errorf(format, args...))
	if line, ok := l[key]; ok {
		return LineErrorf(line, "%w", err)
	}
	return err
}

func decodeFile(path string, into any) (keyLines, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	raw, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	lines, err := decodeBytes(raw, into)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return lines, nil
}

func decodeBytes(raw []byte, into any) (keyLines, error) {
	if len(raw) > maxFileBytes {
		return nil, fmt.Errorf("the file is over the limit of %d bytes", maxFileBytes)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), raw)
	if err != nil {
		return nil, err
	}
	// The library's own complaint about this names no line.
	if i := slices.IndexFunc(bytes.Split(text, []byte("\n")), isBinary); i >= 0 {
		return nil, LineErrorf(i+1, "not UTF-8 text; save the file as UTF-8")
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	var document yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, plainError(err)
	}
	for {
		var extra yaml.Node
		switch err := decoder.Decode(&extra); {
		case errors.Is(err, io.EOF):
			return decodeNode(document.Content[0], into)
		case err != nil:
			return nil, plainError(err)
		case extra.Content[0].ShortTag() != "!!null":
			return nil, LineErrorf(extra.Line, "a second document starts here; remove the ---")
		}
	}
}

func isBinary(line []byte) bool {
	return !utf8.Valid(line) || bytes.ContainsFunc(line, func(r rune) bool { return r < ' ' && r != '\t' && r != '\r' })
}

func decodeNode(node *yaml.Node, into any) (keyLines, error) {
	c := checker{lines: keyLines{}, seen: map[visit]bool{}}
	if err := c.check(node, reflect.TypeOf(into), ""); err != nil {
		return nil, err
	}
	return c.lines, plainError(node.Decode(into))
}

// plainError words the YAML library's errors like this package's.
func plainError(err error) error {
	failure, ok := errors.AsType[*yaml.LoadError](err)
	if !ok {
		return err
	}
	_, hasLine := errors.AsType[lineError](failure)
	switch {
	case hasLine: // as an UnmarshalYAML method's does
		return failure.Unwrap()
	case failure.Mark.Line == 0:
		return errors.New(failure.Message)
	case failure.ContextMsg != "" && failure.ContextMark.Line != failure.Mark.Line:
		return LineErrorf(failure.Mark.Line, "%s, %s that starts on line %d", failure.Message, failure.ContextMsg, failure.ContextMark.Line)
	}
	return LineErrorf(failure.Mark.Line, "%s", failure.Message)
}

// checker walks a document beside its Go type. The library's own strict mode
// names Go types, not keys, and rounds 1.5 down to fit an integer.
type checker struct {
	lines keyLines
	seen  map[visit]bool // so that aliases cost no more than their text
}

type visit struct {
	node *yaml.Node
	as   reflect.Type
}

func (c *checker) check(node *yaml.Node, as reflect.Type, key string) error {
	for as.Kind() == reflect.Pointer {
		as = as.Elem()
	}
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if c.seen[visit{node, as}] || node.ShortTag() == "!!null" || decodesItself(as) {
		return nil
	}
	c.seen[visit{node, as}] = true

	kind := as.Kind()
	switch {
	case node.Kind == yaml.MappingNode && (kind == reflect.Struct || kind == reflect.Map):
		return c.checkMapping(node, as, key)
	case node.Kind == yaml.SequenceNode && (kind == reflect.Slice || kind == reflect.Array && as.Len() == len(node.Content)):
		for i, item := range node.Content {
			if err := c.check(item, as.Elem(), fmt.Sprintf("%s[%d]", key, i)); err != nil {
				return err
			}
		}
		return nil
	case node.Kind == yaml.ScalarNode:
		if zero := reflect.Zero(as); zero.CanInt() || zero.CanUint() || zero.CanFloat() {
			node.Value = Decimal(node.Value)
		}
		if fits(node, as) {
			return nil
		}
	}
	if key != "" {
		key += ": "
	}
	return LineErrorf(node.Line, "%swant %s, found %s", key, describeType(as), describeNode(node))
}

func (c *checker) checkMapping(node *yaml.Node, as reflect.Type, parent string) error {
	var fields map[string]reflect.Type
	if as.Kind() == reflect.Struct {
		fields = fieldsOf(as)
	}
	firstLine := map[string]int{}
	for pair := range slices.Chunk(node.Content, 2) {
		name, value := pair[0], pair[1]
		if name.ShortTag() == "!!merge" {
			if err := c.checkMerge(value, as, parent); err != nil {
				return err
			}
			continue
		}
		key := strings.TrimPrefix(parent+"."+name.Value, ".")
		if first, ok := firstLine[name.Value]; ok {
			return LineErrorf(name.Line, "key %q is already set on line %d", key, first)
		}
		firstLine[name.Value], c.lines[key] = name.Line, name.Line

		valueType, known := fields[name.Value]
		if fields == nil {
			valueType = as.Elem()
		} else if !known {
			return LineErrorf(name.Line, "unknown key %q; %s", key, suggest(name.Value, fields))
		}
		if err := c.check(value, valueType, key); err != nil {
			return err
		}
	}
	return nil
}

// checkMerge checks the value of "<<": one mapping, or a list of them.
func (c *checker) checkMerge(value *yaml.Node, as reflect.Type, key string) error {
	if value.Kind == yaml.SequenceNode {
		as = reflect.SliceOf(as)
	}
	return c.check(value, as, key)
}

func decodesItself(t reflect.Type) bool {
	return t.Kind() == reflect.Interface || t == reflect.TypeFor[yaml.Node]() ||
		reflect.PointerTo(t).Implements(reflect.TypeFor[yaml.Unmarshaler]())
}

// fieldsOf returns a struct's keys, by the YAML library's rules.
func fieldsOf(t reflect.Type) map[string]reflect.Type {
	fields := map[string]reflect.Type{}
	for field := range t.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		switch {
		case strings.Contains(options, "inline"):
			maps.Copy(fields, fieldsOf(field.Type))
		case !field.IsExported() || name == "-":
		case name == "":
			fields[strings.ToLower(field.Name)] = field.Type
		default:
			fields[name] = field.Type
		}
	}
	return fields
}

var leadingZeros = regexp.MustCompile(`^([-+]?)0[0_]*([0-9])`)

// Decimal drops a number's leading zeros, which Go's parsers take to mean octal.
func Decimal(number string) string { return leadingZeros.ReplaceAllString(number, "$1$2") }

func fits(scalar *yaml.Node, as reflect.Type) bool {
	value := reflect.New(as)
	if scalar.Decode(value.Interface()) != nil {
		return false
	}
	if scalar.ShortTag() == "!!float" && (value.Elem().CanInt() || value.Elem().CanUint()) {
		var exact float64
		return scalar.Decode(&exact) == nil && exact == value.Elem().Convert(reflect.TypeFor[float64]()).Float()
	}
	return true
}

func describeType(t reflect.Type) string {
	switch zero := reflect.Zero(t); {
	case t == reflect.TypeFor[time.Duration]():
		return "a duration with its unit, such as 250ms"
	case zero.CanInt():
		return "a whole number"
	case zero.CanUint():
		return "a whole number, not below zero"
	case zero.CanFloat():
		return "a number"
	case t.Kind() == reflect.Bool:
		return "true or false"
	case t.Kind() == reflect.Slice:
		return "a list, such as [a, b]"
	case t.Kind() == reflect.Array:
		return fmt.Sprintf("a list of %d", t.Len())
	case t.Kind() == reflect.Struct, t.Kind() == reflect.Map:
		return "keys with values"
	}
	return "one value"
}

func describeNode(node *yaml.Node) string {
	switch node.Kind {
	case yaml.MappingNode:
		return "keys with values"
	case yaml.SequenceNode:
		return fmt.Sprintf("a list of %d", len(node.Content))
	}
	// Cut short, in case the wrong file was named and this is a secret.
	const shown = 16
	if len(node.Value) > shown {
		return fmt.Sprintf("%.*q...", shown, node.Value)
	}
	return fmt.Sprintf("%q", node.Value)
}

// EncodeYAML renders a value in the style of the files that Weir writes.
func EncodeYAML(value any) ([]byte, error) {
	var out bytes.Buffer
	encoder := yaml.NewEncoder(&out)
	encoder.SetIndent(2)
	err := cmp.Or(encoder.Encode(value), encoder.Close())
	return out.Bytes(), err
}
