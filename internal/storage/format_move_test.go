package storage

import (
	"sync"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
)

// directoryHookFS calls hook before it creates a directory.
type directoryHookFS struct {
	vfs.FS
	hook func()
}

func (f directoryHookFS) MakeDirectory(path string) error {
	f.hook()
	return f.FS.MakeDirectory(path)
}

// The version rises to 5 after the move has read the format file, and before it removes that.
func TestRiseDuringMoveReachesTheFormatFile(t *testing.T) {
	const blockedWriteTimeout = 200 * time.Millisecond
	f := newFixture(t, 1)
	f.fillFlatState()
	f.commitConfiguration(version.Cluster4)
	writeErrors := make(chan error, 1)
	rise := sync.OnceFunc(func() {
		f.storage.format.require([]byte{byte(version.Cluster5)})
		isWritten := make(chan struct{})
		go func() {
			writeErrors <- f.storage.prepareWrite()
			close(isWritten)
		}()
		select {
		case <-isWritten:
		case <-time.After(blockedWriteTimeout):
		}
	})
	data := &f.storage.location.data
	data.fileSystem = directoryHookFS{data.fileSystem, rise}
	f.requireNoError(f.storage.moveToMemberIfDue())
	f.requireNoError(<-writeErrors)
	f.expectMemberLayout()
	f.expectFormatVersion(version.Cluster5)
}
