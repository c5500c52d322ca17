package hugeheap

import (
	"bytes"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestWrittenMemoryIsDenseAndUntouchedMemoryIsNot(t *testing.T) {
	const byteCount = 8 * regionBytes
	debug.FreeOSMemory()
	var untouched strings.Builder
	untouched.Grow(byteCount)
	untouched.WriteByte(1)
	written := bytes.Repeat([]byte{7}, byteCount)
	regions, err := listDenseRegions()
	require.NoError(t, err)
	findMiddle := func(start *byte) int {
		address := (uintptr(unsafe.Pointer(start)) + byteCount/2) &^ (regionBytes - 1)
		return slices.IndexFunc(regions, func(r region) bool { return r.address == address })
	}
	writtenIndex, untouchedIndex := findMiddle(&written[0]), findMiddle(unsafe.StringData(untouched.String()))
	if writtenIndex < 0 || untouchedIndex >= 0 {
		t.Fatalf("writtenIndex=%d and untouchedIndex=%d, expected only the first region", writtenIndex, untouchedIndex)
	}
	// The kernel may have no huge page to give.
	t.Log("result of the collapse:", collapseRegion(regions[writtenIndex].address))
	if bytes.Count(written, []byte{7}) != byteCount {
		t.Error("the collapse changed the memory")
	}
}
