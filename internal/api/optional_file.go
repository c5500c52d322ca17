package api

import (
	"errors"
	"io"
	"os"

	"steadykv.example/steadykv/internal/base/vfs"
)

// readOptionalFile returns the first maxBytes of the file at path, or nil if it is missing.
func readOptionalFile(path string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxBytes))
}

// writeOptionalFile replaces the file at path, or removes it if data is nil.
// It does not sync, because that could consume an I/O error that the log must see.
func writeOptionalFile(path string, data []byte) error {
	if data != nil {
		temporaryPath := path + vfs.TemporarySuffix
		if err := os.WriteFile(temporaryPath, data, 0o600); err != nil {
			return errors.Join(err, os.Remove(temporaryPath))
		}
		return os.Rename(temporaryPath, path)
	}
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
