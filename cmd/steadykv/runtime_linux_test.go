package main

import (
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
)

func readResidentBytes(t *testing.T) int {
	process, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	stat, err := process.Stat()
	if err != nil {
		t.Fatal(err)
	}
	return stat.ResidentMemory()
}

func TestBallastInReusedPagesOccupiesNoMemory(t *testing.T) {
	const byteCount = 256 << 20
	initialBytes := readResidentBytes(t)
	runtime.KeepAlive(allocateUntouched(byteCount))
	runtime.GC()
	ballast := allocateUntouched(byteCount)
	if addedBytes := readResidentBytes(t) - initialBytes; addedBytes > byteCount/2 {
		t.Errorf("a ballast of %d bytes added %d resident bytes, expected almost none", ballast.Cap(), addedBytes)
	}
	runtime.KeepAlive(ballast)
}
