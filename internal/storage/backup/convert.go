package backup

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// Convert creates the file path, which is source in etcd's format. It keeps the index in
// memory, and the compressed values in a temporary file beside path.
func Convert(ctx context.Context, source Source, path string) (summary Summary, err error) {
	err = CreateFile(ctx, path, func(destination io.Writer) error {
		opened, err := openVerified(ctx, source)
		if err != nil {
			return err
		}
		defer opened.file.Close()
		values, err := createValueFile(filepath.Dir(path))
		if err != nil {
			return err
		}
		defer values.file.Close()
		machine := state.NewMachine(state.Config{Store: mvcc.Config{Values: values}})
		defer machine.Close()
		builder := machine.Store().NewBuilder(values.writeValue)
		defer builder.Close()
		var capture *state.Capture
		if capture, summary, err = opened.read(ctx, "reading", builder.Add); err != nil {
			return err
		}
		if err := builder.Finish(capture.Revision, capture.CompactRevision); err != nil {
			return fmt.Errorf("read %q: %w", source.Path, err)
		}
		machine.Install(capture)
		summary.KeyCount = int(machine.Store().Stats().Keys)
		if err := values.buffer.Flush(); err != nil {
			return err
		}
		return WriteEtcd(destination, machine, Progress{Pace: ctx.Err, Report: func(fraction float64) { opened.ReportProgress("writing", fraction) }})
	})
	return summary, err
}

// valueFile holds the values of a store that is only read after it has been built.
type valueFile struct {
	file   *os.File
	buffer *bufio.Writer
	size   uint64
}

// createValueFile unlinks the file at once, so that a killed process leaves nothing.
func createValueFile(directory string) (*valueFile, error) {
	file, err := os.CreateTemp(directory, ".steadykv-values-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return &valueFile{file: file, buffer: bufio.NewWriterSize(file, fileBufferBytes)}, nil
}

func (f *valueFile) writeValue(stored []byte) (address uint64, err error) {
	address = f.size
	f.size += uint64(len(stored))
	_, err = f.buffer.Write(stored)
	return address, err
}

// ReadValue implements mvcc.ValueReader.
func (f *valueFile) ReadValue(address uint64, destination []byte) error {
	_, err := f.file.ReadAt(destination, int64(address))
	return err
}
