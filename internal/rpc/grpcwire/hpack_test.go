package grpcwire

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/net/http2/hpack"
)

func decodeFields(table *HeaderTable, block []byte) (fields []hpack.HeaderField, err error) {
	err = table.DecodeBlock(block, new(bytes.Buffer), func(field HeaderField) {
		fields = append(fields, hpack.HeaderField{Name: string(field.Name), Value: string(field.Value)})
	})
	return fields, err
}

func isSameField(a, b hpack.HeaderField) bool { return a.Name == b.Name && a.Value == b.Value }

// The table is resized, evicts the entries that new ones name, and wraps its offsets around.
func TestHeaderTableFollowsTheEncoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var block bytes.Buffer
	encoder, table := hpack.NewEncoder(&block), HeaderTable{}
	for i := range 5000 {
		block.Reset()
		for random.IntN(20) == 0 {
			encoder.SetMaxDynamicTableSize(random.Uint32N(HeaderTableBytes + 1))
		}
		expected := make([]hpack.HeaderField, 1+random.IntN(8))
		for j := range expected {
			expected[j] = hpack.HeaderField{
				Name:      []string{":path", "grpc-timeout", "name" + strconv.Itoa(random.IntN(40))}[random.IntN(3)],
				Value:     strings.Repeat([]string{"a", "~", "/"}[random.IntN(3)], random.IntN([]int{3, 3, 3, 200, 200, 5000}[random.IntN(6)])),
				Sensitive: random.IntN(10) == 0,
			}
			_ = encoder.WriteField(expected[j])
		}
		if actual, err := decodeFields(&table, block.Bytes()); err != nil || !slices.EqualFunc(actual, expected, isSameField) {
			t.Fatalf("block %d has the fields %v and the error %v, expected %v", i, actual, err, expected)
		}
	}
}

func skipOrDecode(table *HeaderTable, block []byte) error {
	if path, rest := table.FindPath(block, new(bytes.Buffer)); path != nil {
		return table.SkipFields(rest, new(bytes.Buffer))
	}
	_, err := decodeFields(table, block)
	return err
}

func FuzzHeaderTable(f *testing.F) {
	f.Add([]byte("\x83\x84\x00\x01a\x01b\x40\x01c\x01d\x0f\x10\x01e"), []byte("\x04\x02/a\xbe\x7e\x01f"))
	f.Add([]byte("\x40\x01a\x01b\x7e\x81\x1f\x82"), []byte("\x3f\x09\xbe\x0f\x2f\x00\x10\x01c\x00"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		reference, table, skipping := hpack.NewDecoder(HeaderTableBytes, nil), HeaderTable{}, HeaderTable{}
		for _, block := range [][]byte{first, second, first, second} {
			skipErr := skipOrDecode(&skipping, block)
			actual, err := decodeFields(&table, block)
			expected, referenceErr := reference.DecodeFull(block)
			// The decoders differ in where they accept a table size, and in the longest integer.
			if err != nil || referenceErr != nil {
				return
			}
			if !slices.EqualFunc(actual, expected, isSameField) || len(table.data) > HeaderTableBytes {
				t.Fatalf("fields are %v with a table of %d bytes, expected %v", actual, len(table.data), expected)
			}
			if skipErr != nil || !bytes.Equal(skipping.data, table.data) {
				t.Fatalf("skipping left the table %q with the error %v, expected %q", skipping.data, skipErr, table.data)
			}
		}
	})
}
