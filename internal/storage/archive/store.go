// Package archive writes full and incremental backups to a Store continuously, and restores from them.
//
// The objects of a Store are the segments of package backup:
//
//	TIME-CLUSTER/full/TIME-0-END_INDEX-END_REVISION
//	TIME-CLUSTER/changes/HOUR/TIME-START_INDEX-END_INDEX-END_REVISION
//
// Invariants:
//
//   - An object appears whole or not at all, and never changes. There is no manifest and no lock.
//   - A top directory is a timeline: one history of one cluster, without a gap. Each increment but the first
//     starts at the end of another object. A member proves that before it sends one, and a rejection starts a new timeline.
//   - A full backup lies anywhere in its timeline, so increments continue while one is written.
//   - Two writers add overlapping increments, either of which is valid.
//   - Any object may be lost or damaged. findChains says what the others can restore.
//   - A restore compares its state with the cluster's own hashes at the end of each object.
//
// See journal/continuous-backup.md.
package archive

import (
	"context"
	"io"
)

// Store holds objects. Names are relative, with slashes. A remote one has its own timeouts, except for Put.
type Store interface {
	// List returns the objects and subdirectories in directory, which is "" for the root. A missing subdirectory is empty.
	List(ctx context.Context, directory string) ([]Entry, error)
	// Open returns the content of an object. The caller closes it. If it does not exist, Open or the first Read fails with fs.ErrNotExist.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// Put creates an object durably if content ends with io.EOF. It replaces one of the same name.
	Put(ctx context.Context, name string, content io.Reader) error
	// Remove deletes an object, if it exists.
	Remove(ctx context.Context, name string) error
	// RemoveAbandonedUploads frees what killed calls of Put have left.
	RemoveAbandonedUploads(ctx context.Context) error
}

// reportingContent is a content of Store.Put. A Store that buffers it calls reportProgress whenever it sends a part of its buffer.
type reportingContent struct {
	io.Reader
	reportProgress func()
}

// Entry is an element of a directory.
type Entry struct {
	Name      string
	ByteCount int64
	// Fingerprint changes when the object is overwritten.
	Fingerprint string
}
