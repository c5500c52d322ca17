// Package keyrange interprets the key and range_end fields of etcd requests.
package keyrange

import "bytes"

// Range is a key and a range_end. An empty End selects only Key, an End of
// "\x00" selects every key from Key on, and any other End selects [Key, End).
type Range struct {
	Key, End []byte
}

// IsSingleKey reports whether r selects only r.Key.
func (r Range) IsSingleKey() bool { return len(r.End) == 0 }

// IsUnbounded reports whether r has no upper bound.
func (r Range) IsUnbounded() bool { return len(r.End) == 1 && r.End[0] == 0 }

// IsEmpty reports whether r can select no key.
func (r Range) IsEmpty() bool {
	return !r.IsSingleKey() && !r.IsUnbounded() && bytes.Compare(r.Key, r.End) >= 0
}

// Contains reports whether r selects key.
func (r Range) Contains(key []byte) bool {
	if r.IsSingleKey() {
		return bytes.Equal(key, r.Key)
	}
	return bytes.Compare(key, r.Key) >= 0 && (r.IsUnbounded() || bytes.Compare(key, r.End) < 0)
}
