package keyrange

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

func FuzzPrefixMapFindsAllPrefixes(f *testing.F) {
	f.Add(",/,/a/,/a/b/,/a/c,/b/,/a/b/c/d", "/a/b/z")
	f.Add("a,ab,abc,b", "ac")
	f.Fuzz(func(t *testing.T, prefixes, key string) {
		values := map[Prefix]string{}
		for prefix := range strings.SplitSeq(prefixes, ",") {
			values[Prefix(prefix)] = prefix
		}
		var expected []string
		for length := len(key); length >= 0; length-- {
			if value, exists := values[Prefix(key[:length])]; exists {
				expected = append(expected, value)
			}
		}
		prefixMap := NewPrefixMap(values)
		if actual := slices.Collect(prefixMap.IterateMatches([]byte(key))); !slices.Equal(actual, expected) {
			t.Errorf("matches are %q, expected %q", actual, expected)
		}
	})
}

func FuzzPrefixSurvivesJSON(f *testing.F) {
	f.Add("/a\x00\xff\\x41\"\x1b[2J\u202eé/")
	f.Fuzz(func(t *testing.T, prefix string) {
		encoded, _ := json.Marshal(Prefix(prefix))
		var decoded Prefix
		if err := json.Unmarshal(encoded, &decoded); err != nil || string(decoded) != prefix {
			t.Errorf("%s decodes to %q, %v, expected %q", encoded, string(decoded), err, prefix)
		}
	})
}
