package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestIndexMatchesLinearScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generate := func() string { return fmt.Sprintf("%0*x", random.IntN(2*maxPrefixLengths), random.IntN(40)) }
	var x index
	var watchers []*watcher
	for step := range 4000 {
		if len(watchers) > 0 && random.IntN(3) == 0 {
			i := random.IntN(len(watchers))
			x.remove(watchers[i])
			watchers = slices.Delete(watchers, i, i+1)
		} else {
			w, key := &watcher{id: int64(step), needsPrevious: random.IntN(200) == 0}, generate()
			prefixEnd := key[:len(key)-1] + string(key[len(key)-1]+1)
			x.insert(w, key, []string{"", prefixEnd, prefixEnd, max(key+"0", generate()), unboundedEnd}[random.IntN(5)])
			watchers = append(watchers, w)
		}
		key := []byte(generate() + "x"[:random.IntN(2)])
		var actual, expected []int64
		expectsPrevious := false
		for _, w := range watchers {
			if w.bucket.getRange().Contains(key) {
				expected, expectsPrevious = append(expected, w.id), expectsPrevious || w.needsPrevious
			}
		}
		for _, b := range x.appendMatches(nil, key) {
			for w := b.head; w != nil; w = w.next {
				actual = append(actual, w.id)
			}
		}
		slices.Sort(actual)
		isSelected, needsPrevious := x.selectKey(key)
		if !slices.Equal(actual, expected) || isSelected != (len(expected) > 0) || needsPrevious != expectsPrevious {
			t.Fatalf("step=%d key=%q: matches=%v needsPrevious=%t, expected %v and %t", step, key, actual, needsPrevious, expected, expectsPrevious)
		}
	}
}

func measureHeight(n *rangeNode) int {
	if n == nil {
		return 0
	}
	return 1 + max(measureHeight(n.left), measureHeight(n.right))
}

func TestIndexStaysBalancedForSortedRanges(t *testing.T) {
	var x index
	for i := range 50_000 {
		x.insert(&watcher{}, fmt.Sprintf("%06d/", i), fmt.Sprintf("%06dz", i))
	}
	if height := measureHeight(x.root); height > 48 {
		t.Errorf("height=%d, expected at most 48", height)
	}
}
