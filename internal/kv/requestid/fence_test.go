package requestid

import (
	"math"
	"testing"
)

func FuzzParseFence(f *testing.F) {
	f.Add(Fence{Session{1, 2}, 3, math.MaxUint64}.Format())
	f.Add("*")
	f.Fuzz(func(t *testing.T, text string) {
		fence, err := ParseFence(text)
		if err != nil || fence == (Fence{}) {
			return
		}
		if parsed, err := ParseFence(fence.Format()); err != nil || parsed != fence {
			t.Errorf("%+v was parsed as %+v, with err=%v", fence, parsed, err)
		}
	})
}
