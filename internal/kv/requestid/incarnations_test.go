package requestid

import (
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/wire"
)

func FuzzReadIncarnations(f *testing.F) {
	f.Add(AppendIncarnations(nil, []uint64{1, 2}))
	f.Fuzz(func(t *testing.T, data []byte) {
		incarnations := ReadIncarnations(wire.NewReader(data))
		if incarnations == nil || !slices.Equal(ReadIncarnations(wire.NewReader(AppendIncarnations(nil, incarnations))), incarnations) {
			t.Errorf("%v is nil, or changes in a round trip", incarnations)
		}
	})
}
