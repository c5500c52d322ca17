package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// concurrentReadCount hides the latency of a Store when a Writer starts.
	concurrentReadCount = 8
	// Damage need not change a listing, so each call of verifyObjects reads scrubBytes again on average.
	// An object counts as at least minScrubCostBytes, which bounds the number of requests.
	scrubBytes, minScrubCostBytes = 4 << 20, 40 << 10
)

// verifier remembers which objects a Writer has read back. An object whose size or fingerprint changes is a new one.
type verifier struct {
	store   Store
	results map[object]verification
	// scrubCreditBytes is the unused part of scrubBytes.
	scrubCreditBytes int64
}

type verification struct {
	time      time.Time
	isDamaged bool
}

func (v *verifier) isDamaged(o object) bool { return v.results[o].isDamaged }

// retainResults forgets all but objects. It precedes the first verifyObjects.
func (v *verifier) retainResults(objects []object) {
	retained := map[object]verification{}
	for _, listed := range objects {
		if result, isKnown := v.results[listed]; isKnown {
			retained[listed] = result
		}
	}
	v.results = retained
}

// verifyObjects reads the new elements of objects, and some of the others. It fails with a damageError if it finds damage and no other fault.
func (v *verifier) verifyObjects(ctx context.Context, objects []object) error {
	selected := v.selectObjects(objects)
	results := make([]error, len(selected))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentReadCount)
	for index, next := range selected {
		group.Go(func() error {
			_, results[index] = next.read(ctx, v.store, nil, ignoreVersion)
			if _, isDamage := errors.AsType[*damageError](results[index]); isDamage {
				return nil
			}
			return results[index]
		})
	}
	err := group.Wait()
	for index, next := range selected {
		_, isDamage := errors.AsType[*damageError](results[index])
		if isDamage || results[index] == nil {
			v.results[next] = verification{time: time.Now(), isDamaged: isDamage}
		}
		if err == nil {
			err = results[index]
		}
	}
	return err
}

func (v *verifier) selectObjects(objects []object) (selected []object) {
	v.scrubCreditBytes += scrubBytes
	for _, next := range slices.SortedStableFunc(slices.Values(objects), func(a, b object) int { return v.results[a].time.Compare(v.results[b].time) }) {
		if _, isKnown := v.results[next]; isKnown {
			costBytes := max(next.byteCount, minScrubCostBytes)
			if costBytes > v.scrubCreditBytes {
				return selected
			}
			v.scrubCreditBytes -= costBytes
		}
		selected = append(selected, next)
	}
	v.scrubCreditBytes = 0
	return selected
}
