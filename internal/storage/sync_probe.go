package storage

import (
	"errors"

	"steadykv.example/steadykv/internal/base/vfs"
)

// ProbeSync writes, syncs and removes a temporary file. It also works after the log has failed, and proves nothing about that.
func (s *Storage) ProbeSync() error {
	path := s.directory.getPath(syncProbeName + vfs.TemporarySuffix)
	file, err := vfs.CreateEmpty(s.config.FS, path, 0)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt([]byte{0}, 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close(), s.config.FS.Remove(path))
}

// ProbeOpen opens and closes an existing file. That needs no write, so it fails only if the whole file system does.
func (s *Storage) ProbeOpen() error {
	file, err := s.config.FS.Open(s.directory.getPath(formatName), 0)
	if err != nil {
		return err
	}
	return file.Close()
}
