//go:build extras

package formats

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/weirlog/weir/internal/network/wire"
)

// No one folder has a use for all the fields of stored.proto. So the sample "fields.txt" has a line for each: its name, and
// in hexadecimal a message that has only that field. A field whose number or type has changed no longer reads as it was written.
const fieldsSample = "fields.txt"

// eachStoredField calls visit with a message that has only that field.
func eachStoredField(visit func(name string, alone proto.Message)) {
	var walk func(protoreflect.MessageDescriptors)
	walk = func(messages protoreflect.MessageDescriptors) {
		for i := range messages.Len() {
			kind := messages.Get(i)
			for j := range kind.Fields().Len() {
				field, alone := kind.Fields().Get(j), dynamicpb.NewMessage(kind)
				if field.IsList() {
					list := alone.Mutable(field).List()
					list.Append(sampleValue(field, list.NewElement()))
				} else {
					alone.Set(field, sampleValue(field, alone.NewField(field)))
				}
				visit(string(kind.Name()+"."+field.Name()), alone)
			}
			walk(kind.Messages())
		}
	}
	walk(wire.File_stored_proto.Messages())
}

func sampleValue(field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	n := crc32.ChecksumIEEE([]byte(field.Name())) | 1<<31
	switch zero.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(true)
	case string:
		return protoreflect.ValueOf("text")
	case []byte:
		return protoreflect.ValueOf([]byte{0xff})
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(1)
	case float64:
		return protoreflect.ValueOf(0.5)
	case int32:
		return protoreflect.ValueOf(int32(n))
	case uint32:
		return protoreflect.ValueOf(n)
	case int64:
		return protoreflect.ValueOf(-int64(n) << 8)
	case uint64:
		return protoreflect.ValueOf(uint64(n) << 8)
	}
	return zero // a message, whose fields have lines of their own
}

func writeFields(t *testing.T, set string) {
	var text []byte
	eachStoredField(func(name string, alone proto.Message) {
		data, err := proto.Marshal(alone)
		must(t, err)
		text = fmt.Appendf(text, "%s %x\n", name, data)
	})
	must(t, os.WriteFile(filepath.Join(set, fieldsSample), text, 0o600))
}

func TestEveryStoredFieldHasASampleThatStillReads(t *testing.T) {
	fields, sampled := map[string]proto.Message{}, map[string]bool{}
	eachStoredField(func(name string, alone proto.Message) { fields[name] = alone })
	for _, set := range setsWith(t, fieldsSample) {
		text, err := os.ReadFile(filepath.Join(set, fieldsSample))
		must(t, err)
		for line := range strings.Lines(string(text)) {
			var name string
			var data []byte
			_, err := fmt.Sscanf(line, "%s %x", &name, &data)
			if must(t, err); fields[name] == nil {
				t.Fatalf("%s: %s is gone", set, name)
			}
			got := fields[name].ProtoReflect().New().Interface()
			if err := proto.Unmarshal(data, got); err != nil || !proto.Equal(got, fields[name]) {
				t.Errorf("%s: %s reads as %v, %v", set, name, got, err)
			}
			sampled[name] = true
		}
	}
	for name, alone := range fields {
		if data, _ := proto.Marshal(alone); !sampled[name] {
			t.Errorf("the newest %s lacks the line: %s %x", fieldsSample, name, data)
		}
	}
}
