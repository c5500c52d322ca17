package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// fileBufferBytes is the size of the buffer through which a backup is written or verified.
const fileBufferBytes = 1 << 20

// Source names a steadykv backup or an etcd snapshot.
type Source struct {
	Path string
	// SkipHashCheck accepts a database copied from an etcd data directory,
	// which has no SHA-256 trailer. It does not apply to the compact format.
	SkipHashCheck bool
	// ReportProgress, if set, is called very often with the completed fraction of a phase.
	ReportProgress func(phase string, fraction float64)
}

// Summary describes the content of a Source.
type Summary struct {
	// Format is "etcd", or "steadykv" for the compact format.
	Format string `json:"format"`
	// SHA256 is the hexadecimal hash of the file without its trailer.
	SHA256          string `json:"sha256"`
	FileBytes       int64  `json:"totalSize"`
	Revision        int64  `json:"revision"`
	CompactRevision int64  `json:"compactRevision"`
	KeyCount        int    `json:"totalKey"`
	VersionCount    int    `json:"totalVersions"`
	LeaseCount      int    `json:"totalLeases"`
	UserCount       int    `json:"totalUsers"`
	IsAuthEnabled   bool   `json:"authEnabled"`

	// configuration is the membership of the cluster that wrote the file, or nil if etcd wrote it.
	configuration *raft.Configuration
}

// verifiedFile is an open Source whose checksum was accepted.
type verifiedFile struct {
	Source
	file      *os.File
	size      int64
	digest    []byte
	isCompact bool
}

// openVerified reads the whole file of source once. The caller closes the result's file.
func openVerified(ctx context.Context, source Source) (*verifiedFile, error) {
	if source.ReportProgress == nil {
		source.ReportProgress = func(string, float64) {}
	}
	file, err := os.Open(source.Path)
	if err != nil {
		return nil, err
	}
	opened := &verifiedFile{Source: source, file: file}
	if err := opened.verify(ctx); err != nil {
		file.Close()
		return nil, fmt.Errorf("verify %q: %w", source.Path, err)
	}
	return opened, nil
}

func (f *verifiedFile) verify(ctx context.Context) error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	if info.IsDir() {
		return errors.New("it is a directory; `steadykv backup extract` makes a file of a continuous backup, and `steadykv snapshot export` of a data directory")
	}
	f.size = info.Size()
	if f.size < alignment {
		return fmt.Errorf("the file has only %d bytes, so it is truncated or not a backup", f.size)
	}
	prefix, trailer := make([]byte, len(magic)), make([]byte, sha256.Size)
	_, prefixErr := f.file.ReadAt(prefix, 0)
	_, trailerErr := f.file.ReadAt(trailer, f.size-sha256.Size)
	if err := errors.Join(prefixErr, trailerErr); err != nil {
		return err
	}
	f.isCompact = string(prefix) == magic
	needsTrailer := f.isCompact || !f.SkipHashCheck
	if needsTrailer && f.size%alignment != sha256.Size {
		return fmt.Errorf("a file of %d bytes has no SHA-256 trailer, so it is truncated or not a backup "+
			"(a database copied from an etcd data directory needs --skip-hash-check)", f.size)
	}
	digest := sha256.New()
	if _, err := io.CopyBuffer(digest, f.newReader(ctx, "verifying"), make([]byte, fileBufferBytes)); err != nil {
		return err
	}
	f.digest = digest.Sum(nil)
	if needsTrailer && !bytes.Equal(f.digest, trailer) {
		return fmt.Errorf("the file is corrupt: its SHA-256 is %x, expected %x", f.digest, trailer)
	}
	return nil
}

// read calls visit for each version, and returns the rest of the state.
func (f *verifiedFile) read(ctx context.Context, phase string, visit func(mvcc.Version) error) (*state.Capture, Summary, error) {
	summary := Summary{Format: "etcd", SHA256: fmt.Sprintf("%x", f.digest), FileBytes: f.size}
	countAndVisit := func(version mvcc.Version) error {
		summary.VersionCount++
		if err := ctx.Err(); err != nil {
			return err
		}
		return visit(version)
	}
	var capture *state.Capture
	var err error
	if f.isCompact {
		summary.Format = "steadykv"
		capture, err = readBackup(f.newReader(ctx, phase), countAndVisit)
	} else {
		capture, err = readEtcdSnapshot(f.Path, io.NewSectionReader(f.file, 0, f.size), countAndVisit, func(fraction float64) { f.ReportProgress(phase, fraction) })
	}
	if err != nil {
		return nil, Summary{}, fmt.Errorf("read %q: %w", f.Path, err)
	}
	summary.Revision, summary.CompactRevision, summary.LeaseCount = capture.Revision, capture.CompactRevision, capture.Leases.Len()
	summary.UserCount, summary.IsAuthEnabled = len(capture.Auth.ListUsers()), capture.Auth.IsEnabled()
	summary.configuration = capture.Position.Configuration
	return capture, summary, nil
}

// newReader returns a reader of the file without its trailer.
func (f *verifiedFile) newReader(ctx context.Context, phase string) io.Reader {
	return &progressReader{
		ctx: ctx, section: io.NewSectionReader(f.file, 0, f.size-f.size%alignment),
		report: func(fraction float64) { f.ReportProgress(phase, fraction) },
	}
}

type progressReader struct {
	ctx       context.Context
	section   *io.SectionReader
	report    func(fraction float64)
	byteCount int64
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	length, err := r.section.Read(buffer)
	r.byteCount += int64(length)
	r.report(float64(r.byteCount) / float64(r.section.Size()))
	return length, err
}

// Inspect verifies and decodes all of source.
func Inspect(ctx context.Context, source Source) (Summary, error) {
	opened, err := openVerified(ctx, source)
	if err != nil {
		return Summary{}, err
	}
	defer opened.file.Close()
	liveKeys := map[string]struct{}{}
	_, summary, err := opened.read(ctx, "reading", func(version mvcc.Version) error {
		if version.IsTombstone {
			delete(liveKeys, string(version.Key))
		} else {
			liveKeys[string(version.Key)] = struct{}{}
		}
		return nil
	})
	summary.KeyCount = len(liveKeys)
	return summary, err
}
