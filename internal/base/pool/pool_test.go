package pool

import (
	"bytes"
	"testing"
)

func TestEachSizeHasTheSmallestSufficientClass(t *testing.T) {
	expectedClass, previousCapacity := 0, 1<<minCapacityBits
	for size := 0; size <= maxPooledBytes; size++ {
		class, capacity := findClass(size)
		if size > previousCapacity {
			expectedClass, previousCapacity = expectedClass+1, capacity
		}
		if class != expectedClass || capacity != previousCapacity || capacity < size || capacity > max(size*5/4, 1<<minCapacityBits) {
			t.Fatalf("size=%d has class=%d capacity=%d, expected class=%d capacity=%d", size, class, capacity, expectedClass, previousCapacity)
		}
	}
	if expectedClass != classCount-1 {
		t.Fatalf("last class=%d, expected %d", expectedClass, classCount-1)
	}
}

func TestReleasePoisonsOnlyTheOriginalArray(t *testing.T) {
	for _, size := range []int{1, 1000, maxPooledBytes + 1} {
		b := Clone(make([]byte, size))
		original := b.Data
		b.Data = append(b.Data, make([]byte, cap(b.Data))...)
		grown := b.Data
		b.Release()
		if bytes.Count(original, []byte{PoisonByte}) != size || bytes.IndexByte(grown, PoisonByte) >= 0 {
			t.Errorf("size=%d: expected a poisoned original and an unchanged replacement", size)
		}
		if next := Get(size); len(next.Data) != 0 || cap(next.Data) != cap(original) {
			t.Errorf("size=%d: next buffer has length=%d capacity=%d, expected 0 and %d", size, len(next.Data), cap(next.Data), cap(original))
		}
	}
}

func TestSecondReleasePanics(t *testing.T) {
	b := Get(1)
	b.Release()
	defer func() {
		if recover() == nil {
			t.Error("the second Release did not panic")
		}
	}()
	b.Release()
}
