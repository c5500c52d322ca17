package fairness

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestPrefixesTakeTurnsWhateverTheirConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		var calls sync.WaitGroup
		var order []string
		start := make(chan struct{})
		canceled, cancel := context.WithCancel(t.Context())
		for index, key := range append(slices.Repeat([]string{"/flood/key"}, 100), "/canceled/key", "/other/key") {
			ctx, class := t.Context(), Class{Key: []byte(key), Connection: uint64(index)}
			if key == "/canceled/key" {
				ctx = canceled
			}
			calls.Go(func() {
				_ = turns.RunInTurn(ctx, class.Connection, func() Flow { return NewFlow(class) }, 1, func() error {
					<-start
					order = append(order, key)
					return nil
				})
			})
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		close(start)
		calls.Wait()
		if index := slices.Index(order, "/other/key"); index > 2 || len(order) != 101 || turns.HasOtherConnection(0) {
			t.Errorf("the other prefix had turn %d of %d, expected one of the first three of 101, and no call left", index, len(order))
		}
	})
}
