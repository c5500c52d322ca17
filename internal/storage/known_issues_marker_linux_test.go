package storage

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

// runAsNobody calls run on a thread with the user ID 65534, which ends with its goroutine.
func runAsNobody(run func() error) error {
	const userID = 65534
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, userID, userID, userID); errno != 0 {
			result <- errno
			return
		}
		result <- run()
	}()
	return <-result
}

func TestServiceUserOpensItsMarkerAfterAStartAsRoot(t *testing.T) {
	if os.Geteuid() != 0 || runAsNobody(func() error { return nil }) != nil {
		t.Skip("the test needs root and a second user ID")
	}
	knownbug.ExpectFailure(t, 1325, "the service's user has no marker")
	parent := require.Value(os.MkdirTemp("/dev/shm", "marker-test"))
	t.Cleanup(func() { _ = os.RemoveAll(parent) })
	require.NoError(t, os.Chmod(parent, os.ModeSticky|0o777))
	openMarker := func(directoryName string, memberID uint64) error {
		marker, err := OpenFileMarker(filepath.Join(parent, directoryName), 1, memberID)
		if err != nil {
			return err
		}
		return marker.Close()
	}
	require.NoError(t, runAsNobody(func() error { return openMarker("control", 2) }))
	require.NoError(t, openMarker("steadykv", 1))
	if err := runAsNobody(func() error { return openMarker("steadykv", 2) }); err != nil {
		t.Errorf("the service's user has no marker: %v", err)
	}
}
