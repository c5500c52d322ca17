package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"steadykv/internal/storage"
	"steadykv/internal/vfs"
)

// Export writes a backup of a stopped member's data directory to a new file at
// path, and returns its revision. It has the writes that the member recorded as
// committed, so it is for a cluster that has lost its quorum for good.
func Export(ctx context.Context, directory, path string) (revision int64, err error) {
	if paths, err := listContents(directory); err != nil || len(paths) == 0 {
		return 0, errors.Join(fmt.Errorf("data directory %q is missing, empty or unreadable", directory), err)
	}
	store, err := storage.Open(storage.Config{Directory: directory})
	if err != nil {
		return 0, err
	}
	defer store.CloseWithoutFlush()
	machine := store.Machine()
	if reason := store.GetQuarantineReason(); reason != "" {
		return 0, fmt.Errorf("data directory %q is corrupt: %s", directory, reason)
	}
	if machine.Applied().Index == 0 || !machine.Store().HasCompleteHistory() {
		return 0, fmt.Errorf("data directory %q is of a member that had not finished catching up", directory)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	buffer := bufio.NewWriterSize(file, fileBufferBytes)
	if err := errors.Join(Write(buffer, machine), buffer.Flush(), file.Sync(), vfs.OS{}.SyncDirectory(filepath.Dir(path))); err != nil {
		return 0, errors.Join(ctx.Err(), err, os.Remove(path))
	}
	return machine.Store().Revision(), nil
}
