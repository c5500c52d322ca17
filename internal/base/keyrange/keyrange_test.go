package keyrange

import "testing"

func TestContains(t *testing.T) {
	for _, test := range []struct {
		key, end, candidate string
		expected            bool
	}{
		{"b", "", "b", true}, {"b", "", "bb", false},
		{"b", "d", "b", true}, {"b", "d", "d", false}, {"b", "d", "a", false},
		{"b", "\x00", "z", true}, {"b", "\x00", "a", false},
		{"d", "b", "c", false},
	} {
		if actual := (Range{[]byte(test.key), []byte(test.end)}).Contains([]byte(test.candidate)); actual != test.expected {
			t.Errorf("%+v: Contains=%t", test, actual)
		}
	}
}
