package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"testing"
)

func TestErrorClasses(t *testing.T) {
	type classes struct{ isTransient, isExhausted, isNoSpace, isDeviceFailure bool }
	wrapErrno := func(errno syscall.Errno) error { return &fs.PathError{Op: "open", Path: "file", Err: errno} }
	for _, test := range []struct {
		err      error
		expected classes
	}{
		{nil, classes{}},
		{io.EOF, classes{}},
		{wrapErrno(syscall.EACCES), classes{isTransient: true}},
		{wrapErrno(syscall.EMFILE), classes{isTransient: true, isExhausted: true}},
		{wrapErrno(syscall.ENOMEM), classes{isTransient: true, isExhausted: true}},
		{wrapErrno(syscall.EDQUOT), classes{isTransient: true, isExhausted: true, isNoSpace: true}},
		{wrapErrno(syscall.EIO), classes{isDeviceFailure: true}},
		{markSyncFailure(wrapErrno(syscall.ENOSPC)), classes{isDeviceFailure: true}},
		{errors.Join(wrapErrno(syscall.ENOSPC), wrapErrno(syscall.EROFS)), classes{isDeviceFailure: true}},
		{fmt.Errorf("%w: %w", ErrCorrupt, wrapErrno(syscall.ENOENT)), classes{}},
	} {
		actual := classes{IsTransient(test.err), IsExhausted(test.err), IsNoSpace(test.err), IsDeviceFailure(test.err)}
		if actual != test.expected {
			t.Errorf("classes of %v = %+v, expected %+v", test.err, actual, test.expected)
		}
	}
}
