package wire

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field is one field of an encoded protobuf message. Its slices alias the message.
type Field struct {
	Number protowire.Number
	// Varint or Bytes is set, according to the wire type.
	Varint uint64
	Bytes  []byte
	// Offset is that of the field's tag in the message, and End that of the next one.
	Offset, End int
}

// IterateFields yields the fields of message, up to the first malformed one.
func IterateFields(message []byte) iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for offset := 0; offset < len(message); {
			field, length := readField(message[offset:])
			field.Offset, field.End = offset, offset+length
			if length < 0 || !yield(field) {
				return
			}
			offset += length
		}
	}
}

// readField returns a negative length if data does not start with a field.
func readField(data []byte) (field Field, length int) {
	number, kind, tagLength := protowire.ConsumeTag(data)
	switch field.Number = number; {
	case tagLength < 0:
		return field, tagLength
	case kind == protowire.VarintType:
		field.Varint, length = protowire.ConsumeVarint(data[tagLength:])
	case kind == protowire.BytesType:
		field.Bytes, length = protowire.ConsumeBytes(data[tagLength:])
	default:
		length = protowire.ConsumeFieldValue(number, kind, data[tagLength:])
	}
	if length < 0 {
		return field, length
	}
	return field, tagLength + length
}

// FindField returns the first field at path, a number for each level of nesting, or the zero Field.
func FindField(message []byte, path ...protowire.Number) Field {
	found := Field{Bytes: message}
	for _, number := range path {
		message, found = found.Bytes, Field{}
		for field := range IterateFields(message) {
			if field.Number == number {
				found = field
				break
			}
		}
	}
	return found
}
