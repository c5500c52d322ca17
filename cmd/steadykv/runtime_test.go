package main

import "testing"

func TestHeapHeadroomFollowsTheMemoryLimit(t *testing.T) {
	for limitBytes, expected := range map[uint64]uint64{512 << 20: 32 << 20, 1 << 40: maxHeapHeadroomBytes} {
		if actual := computeHeapHeadroom(limitBytes); actual != expected {
			t.Errorf("computeHeapHeadroom(%d)=%d, expected %d", limitBytes, actual, expected)
		}
	}
}
