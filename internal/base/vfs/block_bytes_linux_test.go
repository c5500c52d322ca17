package vfs

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestBlockCountsAreInFragments(t *testing.T) {
	if actual := getBlockBytes(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); actual != 4096 {
		t.Errorf("getBlockBytes returned %d, expected Frsize=4096", actual)
	}
}
