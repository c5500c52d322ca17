// Package testgolden compares encodings with the bytes that a release produced.
package testgolden

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Read returns the bytes of testdata/golden/name.hex. name starts with the release, as in "0.2.0/probe".
func Read(t testing.TB, name string) []byte {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("testdata", "golden", name+".hex"))
	if err != nil {
		t.Error(err)
	}
	golden, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil {
		t.Error(err)
	}
	return golden
}

// Compare fails the test unless encoded equals Read(t, name). A released file never changes.
func Compare(t testing.TB, name string, encoded []byte) {
	t.Helper()
	if expected := Read(t, name); !bytes.Equal(encoded, expected) {
		t.Errorf("%s is encoded as\n%x\nexpected\n%x", name, encoded, expected)
	}
}
