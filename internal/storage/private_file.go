package storage

import (
	"errors"
	"io"
	"os"
)

// ReadPrivateFile returns at most maxBytes of a file beside the markers, unless another user could have changed it.
func ReadPrivateFile(path string, maxBytes int64) ([]byte, error) {
	if _, err := os.Lstat(path); err != nil {
		return nil, err
	}
	file, err := openPrivateFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxBytes))
}

// WritePrivateFile replaces a file beside the markers. It does not sync.
func WritePrivateFile(path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := openPrivateFile(temporaryPath)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Truncate(int64(len(data))), file.Close()); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return os.Rename(temporaryPath, path)
}
