package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
)

func FuzzRoundTrip(f *testing.F) {
	f.Add(int64(-5), []byte("value"), "text", true)
	f.Fuzz(func(t *testing.T, number int64, value []byte, text string, flag bool) {
		encoded := binary.AppendVarint(nil, number)
		encoded = AppendBool(AppendStrings(AppendBytes(encoded, value), []string{text, ""}), flag)
		for length := range len(encoded) + 1 {
			reader := NewReader(encoded[:length])
			isEqual := reader.Varint() == number
			isEqual = bytes.Equal(reader.Bytes(), value) && isEqual
			isEqual = slices.Equal(reader.Strings(), []string{text, ""}) && isEqual
			isEqual = reader.Bool() == flag && isEqual
			err := reader.Finish()
			if length == len(encoded) && (err != nil || !isEqual) {
				t.Fatalf("complete input: err=%v isEqual=%t", err, isEqual)
			}
			if length < len(encoded) && !errors.Is(err, ErrMalformed) {
				t.Fatalf("input truncated to %d bytes: err=%v, expected ErrMalformed", length, err)
			}
		}
	})
}
