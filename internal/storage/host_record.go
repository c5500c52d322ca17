package storage

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// maxHostRecordBytes bounds the result of ReadHostRecord.
const maxHostRecordBytes = 1 << 20

// ReadHostRecord returns the content of the last WriteHostRecord with path, or nil if there was none.
func ReadHostRecord(path string) ([]byte, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	file, err := openPrivateFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxHostRecordBytes))
}

// WriteHostRecord atomically replaces the file at path, which is in the marker directory, or deletes it if content is nil.
// It does not sync, because that directory is empty after a reboot.
func WriteHostRecord(path string, content []byte) error {
	if content == nil {
		return os.RemoveAll(path)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := openPrivateFile(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Truncate(int64(len(content))), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
