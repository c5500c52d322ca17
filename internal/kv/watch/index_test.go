package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
)

func makeRange(key, end string) keyrange.Range {
	return keyrange.Range{Key: []byte(key), End: []byte(end)}
}

func TestIndexMatchesLinearScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generate := func() string { return fmt.Sprintf("%0*x", random.IntN(2*maxPrefixLengths), random.IntN(40)) }
	_, stream := newTestStream(Config{})
	hub, x := stream.hub, &stream.hub.live
	var watchers []*watcher
	for step := range 4000 {
		if len(watchers) > 0 && random.IntN(3) == 0 {
			i := random.IntN(len(watchers))
			hub.removeLive(watchers[i])
			stream.releaseWatcher(watchers[i])
			watchers = slices.Delete(watchers, i, i+1)
		} else {
			w, key := stream.allocateWatcher(int64(step), &pb.WatchCreateRequest{PrevKv: random.IntN(200) == 0}), generate()
			prefixEnd := key[:len(key)-1] + string(key[len(key)-1]+1)
			hub.insertLive(w, makeRange(key, []string{"", prefixEnd, prefixEnd, max(key+"0", generate()), unboundedEnd}[random.IntN(5)]))
			watchers = append(watchers, w)
		}
		key := []byte(generate() + "x"[:random.IntN(2)])
		var actual, expected []int64
		expectsPrevious := false
		for _, w := range watchers {
			if hub.buckets.getRange(w.bucket).Contains(key) {
				expected, expectsPrevious = append(expected, w.id), expectsPrevious || w.needsPrevious
			}
		}
		for _, b := range x.appendMatches(nil, key) {
			for row := hub.buckets.get(b).head; row != 0; row = hub.getWatcher(row).next {
				actual = append(actual, hub.getWatcher(row).id)
			}
		}
		slices.Sort(actual)
		var selector keySelector
		selector.reset(x)
		isSelected, needsPrevious := selector.selectKey(key)
		if !slices.Equal(actual, expected) || isSelected != (len(expected) > 0) || needsPrevious != expectsPrevious {
			t.Fatalf("step=%d key=%q: matches=%v needsPrevious=%t, expected %v and %t", step, key, actual, needsPrevious, expected, expectsPrevious)
		}
	}
}

func countNodes(n *rangeNode) (count int) {
	for _, entry := range n.entries[:n.entryCount] {
		if entry.child != nil {
			count += countNodes(entry.child)
		}
	}
	return count + 1
}

// The keys have long common prefixes and trailing zero bytes, which make abbreviations equal.
func TestRangeTreeGrowsAndShrinks(t *testing.T) {
	const rangeCount = 5000
	random := rand.New(rand.NewPCG(3, 4))
	prefixes := []string{"", "/registry/pods/", "/registry/pods/default/", strings.Repeat("\xff", 2*maxNodePrefixBytes)}
	generate := func() string {
		return prefixes[random.IntN(len(prefixes))] + fmt.Sprint(random.IntN(3000)) + "\x00\x00"[:random.IntN(3)]
	}
	var tree rangeTree
	var rows bucketTable
	var buckets []bucketID
	checkMatches := func() {
		key := []byte(generate())
		actual := tree.appendMatches(nil, key)
		expected := slices.DeleteFunc(slices.Clone(buckets), func(b bucketID) bool { return !rows.getRange(b).Contains(key) })
		if len(actual) != len(expected) || slices.ContainsFunc(expected, func(b bucketID) bool { return !slices.Contains(actual, b) }) {
			t.Fatalf("key=%q matches %d of %d ranges, expected %d", key, len(actual), len(buckets), len(expected))
		}
	}
	for len(buckets) < rangeCount {
		key := generate()
		end := key + "\x005"[random.IntN(2):]
		if random.IntN(100) == 0 {
			end = []string{max(end, generate()), unboundedEnd}[random.IntN(2)]
		}
		if b := tree.insert(&rows, makeRange(key, end), 0); !slices.Contains(buckets, b) {
			buckets = append(buckets, b)
		}
		checkMatches()
	}
	random.Shuffle(rangeCount, func(i, j int) { buckets[i], buckets[j] = buckets[j], buckets[i] })
	for len(buckets) > 0 {
		if nodeCount := countNodes(tree.root); nodeCount > len(buckets)/3+10 {
			t.Fatalf("%d ranges take %d nodes", len(buckets), nodeCount)
		}
		tree.remove(buckets[0])
		buckets = buckets[1:]
		checkMatches()
	}
	if tree.root != nil {
		t.Error("the tree has a root after the removal of all ranges")
	}
}
