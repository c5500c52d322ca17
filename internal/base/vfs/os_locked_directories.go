package vfs

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// lockedDirectories lists the open directories of the locks of one OS. A nil one stays empty.
// os.Root does not serve here, because it rejects a symbolic link to segments on another disk.
type lockedDirectories struct {
	// mutex is never held across I/O.
	mutex       sync.Mutex
	directories []*os.File
}

func (l *lockedDirectories) add(directory *os.File) {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.directories = append(l.directories, directory)
	}
}

func (l *lockedDirectories) remove(directory *os.File) {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.directories = slices.DeleteFunc(l.directories, func(other *os.File) bool { return other == directory })
	}
}

// findInnermost returns the nearest locked directory above path, or nil, and path relative to it.
func (l *lockedDirectories) findInnermost(path string) (innermost *os.File, name string) {
	if l == nil {
		return nil, path
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	name = path
	for _, directory := range l.directories {
		relativePath, err := filepath.Rel(directory.Name(), path)
		if err == nil && relativePath != "." && filepath.IsLocal(relativePath) && len(relativePath) <= len(name) {
			innermost, name = directory, relativePath
		}
	}
	return innermost, name
}

// runAt runs call, a system call such as openat, with the arguments for path, until no signal interrupts it.
func (l *lockedDirectories) runAt(path string, call func(directory int, name string) error) (err error) {
	directory, name := l.findInnermost(path)
	run := func(descriptor int) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = call(descriptor, name)
		}
	}
	if directory == nil {
		run(unix.AT_FDCWD)
		return err
	}
	// Control keeps the descriptor open if the lock is closed meanwhile.
	connection, controlErr := directory.SyscallConn()
	if controlErr == nil {
		controlErr = connection.Control(func(descriptor uintptr) { run(int(descriptor)) })
	}
	return cmp.Or(controlErr, err)
}
