package keyrange

import (
	"iter"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
)

// Prefix is the start of some keys. It may have any bytes. Its text form has Go's escapes, so it is safe for a terminal and for JSON.
type Prefix string

func (p Prefix) String() string {
	quoted := strconv.Quote(string(p))
	return quoted[1 : len(quoted)-1]
}

// MarshalText implements encoding.TextMarshaler.
func (p Prefix) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reverses MarshalText.
func (p *Prefix) UnmarshalText(text []byte) error {
	unquoted, err := strconv.Unquote(`"` + string(text) + `"`)
	*p = Prefix(unquoted)
	return err
}

// Matches reports whether key starts with p.
func (p Prefix) Matches(key []byte) bool {
	return len(key) >= len(p) && string(key[:len(p)]) == string(p)
}

// PrefixMap finds the values of all prefixes of a key in logarithmic time. It is immutable, and the zero value is empty.
type PrefixMap[Value any] struct {
	// entries is sorted by prefix.
	entries []prefixEntry[Value]
}

type prefixEntry[Value any] struct {
	prefix Prefix
	value  Value
	// parentIndex is that of the longest other entry that is a prefix of this one, or -1.
	parentIndex int
}

// NewPrefixMap copies values.
func NewPrefixMap[Value any](values map[Prefix]Value) (m PrefixMap[Value]) {
	for index, prefix := range slices.Sorted(maps.Keys(values)) {
		parentIndex := index - 1
		for parentIndex >= 0 && !strings.HasPrefix(string(prefix), string(m.entries[parentIndex].prefix)) {
			parentIndex = m.entries[parentIndex].parentIndex
		}
		m.entries = append(m.entries, prefixEntry[Value]{prefix, values[prefix], parentIndex})
	}
	return m
}

// IsEmpty reports whether m has no prefix.
func (m *PrefixMap[Value]) IsEmpty() bool { return len(m.entries) == 0 }

// IterateMatches yields the value of each prefix of key, the longest first.
func (m *PrefixMap[Value]) IterateMatches(key []byte) iter.Seq[Value] {
	return func(yield func(Value) bool) {
		// Each prefix of key is also one of the last entry that does not follow key.
		index := sort.Search(len(m.entries), func(i int) bool { return string(m.entries[i].prefix) > string(key) }) - 1
		for ; index >= 0; index = m.entries[index].parentIndex {
			if entry := &m.entries[index]; entry.prefix.Matches(key) && !yield(entry.value) {
				return
			}
		}
	}
}
