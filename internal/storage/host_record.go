package storage

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"steadykv.example/steadykv/internal/base/vfs"
)

// maxHostRecordBytes bounds the result of ReadHostRecord.
const maxHostRecordBytes = 1 << 20

// ReadHostRecord returns the content of the last WriteHostRecord with path, or nil if there was none.
func ReadHostRecord(path string) ([]byte, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	file, err := openPrivateFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxHostRecordBytes))
}

// HasNoState reports whether the data directory at path, which a host record names, is certainly missing or erased.
func HasNoState(path string) bool {
	found, err := dataDirectory{directory{vfs.OS{}, path}}.findLayout()
	return err == nil && found == layoutEmpty
}

// WriteHostRecord atomically and durably replaces the file at path, or deletes it if content is nil.
func WriteHostRecord(path string, content []byte) error {
	if content == nil {
		return removeHostRecord(path)
	}
	if err := (vfs.OS{}).MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := openPrivateFile(path+vfs.TemporarySuffix, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Truncate(int64(len(content))), file.Sync(), file.Close()); err != nil {
		return err
	}
	return vfs.PublishFile(vfs.OS{}, path)
}

func removeHostRecord(path string) error {
	// On a read-only file system, the removal of a missing file fails too.
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return vfs.OS{}.SyncDirectory(filepath.Dir(path))
}
