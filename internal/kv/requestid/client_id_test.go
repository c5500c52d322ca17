package requestid

import (
	"errors"
	"testing"
)

func TestParseIDAcceptsOnlyTheResultsOfFormat(t *testing.T) {
	id := ID{Session: Session{Index: 1, Secret: 1 << 63}, Slot: 3, Sequence: 4}
	for text, expected := range map[string]ID{id.Format(): id, "": {}} {
		if actual, err := ParseID(text); actual != expected || err != nil {
			t.Errorf("ParseID(%q) = %v, %v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"x", id.Format()[2:], id.Format() + "00", ID{Session: id.Session}.Format()} {
		if _, err := ParseID(text); !errors.Is(err, ErrMalformedRequest) {
			t.Errorf("ParseID(%q) has the error %v, expected ErrMalformedRequest", text, err)
		}
	}
}
