package pagelock

import (
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestCopiedPagesNoLongerDependOnTheirFile(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	check(err)
	defer file.Close()
	_, err = file.WriteString("old")
	check(err)
	data, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_PRIVATE)
	check(err)
	defer func() { check(unix.Munmap(data)) }()
	address := uintptr(unsafe.Pointer(&data[0]))
	check(copyPages(&procfs.ProcMap{StartAddr: address, EndAddr: address + uintptr(len(data)), Perms: &procfs.ProcMapPermissions{Read: true}}))
	_, err = file.WriteAt([]byte("new"), 0)
	check(err)
	if string(data[:3]) != "old" {
		t.Errorf("the mapping has %q, expected its copy of \"old\"", data[:3])
	}
}
