package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
)

const (
	// uploadDirectory has the files that Put is writing.
	uploadDirectory = ".uploads"
	// abandonedUploadAge without a write exceeds every timeout of a Writer.
	abandonedUploadAge = 2 * fullTimeout
)

// Directory is a Store in the directory with this path.
type Directory string

func (d Directory) getPath(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

// List implements Store.
func (d Directory) List(_ context.Context, directory string) ([]Entry, error) {
	files, err := os.ReadDir(d.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) && directory != "" {
		return nil, nil
	}
	var entries []Entry
	for _, file := range files {
		info, err := file.Info()
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		entries = append(entries, Entry{Name: file.Name(), ByteCount: info.Size(), Fingerprint: info.ModTime().UTC().Format(time.RFC3339Nano)})
	}
	return entries, err
}

// Open implements Store.
func (d Directory) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.getPath(name))
}

// Put implements Store.
func (d Directory) Put(_ context.Context, name string, content io.Reader) error {
	if err := os.MkdirAll(d.getPath(uploadDirectory), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(d.getPath(uploadDirectory), "")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if _, err := io.Copy(file, content); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.MkdirAll(d.getPath(path.Dir(name)), 0o700); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), d.getPath(name)); err != nil {
		return err
	}
	for name != "." {
		name = path.Dir(name)
		if err := (vfs.OS{}).SyncDirectory(d.getPath(name)); err != nil {
			return err
		}
	}
	return nil
}

// Remove implements Store. It also removes the subdirectories that become empty.
func (d Directory) Remove(_ context.Context, name string) error {
	if err := os.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for name = path.Dir(name); name != "."; name = path.Dir(name) {
		_ = os.Remove(d.getPath(name)) // It fails unless the directory is empty.
	}
	return nil
}

// RemoveAbandonedUploads implements Store.
func (d Directory) RemoveAbandonedUploads(ctx context.Context) error {
	uploads, err := d.List(ctx, uploadDirectory)
	for _, upload := range uploads {
		uploadPath := d.getPath(path.Join(uploadDirectory, upload.Name))
		info, statErr := os.Stat(uploadPath)
		if statErr == nil && time.Since(info.ModTime()) > abandonedUploadAge {
			err = errors.Join(err, os.RemoveAll(uploadPath))
		}
	}
	return err
}
