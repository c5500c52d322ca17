package member

import (
	"context"
	"testing"

	"steadykv.example/steadykv/internal/kv/state"
)

func TestPauseDelaysLongCommandsWithoutPuts(t *testing.T) {
	window := newGrowthWindow(unlimitedUsage)
	window.isPaused.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for length, mustWait := range map[int]bool{100: false, 1 << 20: true} {
		if _, err := window.reserve(ctx, make(state.Command, length), nil); (err != nil) != mustWait {
			t.Errorf("reserve of %d bytes returned %v, expected a wait: %t", length, err, mustWait)
		}
	}
}
