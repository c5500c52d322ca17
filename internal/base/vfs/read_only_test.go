package vfs

import (
	"bytes"
	"slices"
	"syscall"
	"testing"
)

// badPageFile holds ones, and fails every read that includes its second page.
type badPageFile struct{ File }

func (badPageFile) ReadAt(destination []byte, offset int64) (int, error) {
	if offset < 2*BufferAlignment && offset+int64(len(destination)) > BufferAlignment {
		return 0, syscall.EIO
	}
	return copy(destination, bytes.Repeat([]byte{1}, len(destination))), nil
}

func TestReadOnlyFileReadsAroundUnreadablePage(t *testing.T) {
	failureCount, actual := 0, make([]byte, BufferAlignment+4)
	file := readOnlyFile{badPageFile{}, func(error) { failureCount++ }}
	count, err := file.ReadAt(actual, BufferAlignment-1)
	if expected := slices.Concat([]byte{1}, make([]byte, BufferAlignment), []byte{1, 1, 1}); err != nil || failureCount != 1 || !bytes.Equal(actual[:count], expected) {
		t.Fatalf("read %d bytes with error %v and %d reported failures, expected one page of zeros and one failure", count, err, failureCount)
	}
}
