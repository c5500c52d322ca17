package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wire"
)

// compactField is a varint field that etcd's SnapshotRequest does not have. Unlike metadata, it passes through proxies.
const compactField = 1000

// IsCompactRequested reports whether request asks for the compact format.
func IsCompactRequested(request *pb.SnapshotRequest) bool {
	return wire.FindField(request.ProtoReflect().GetUnknown(), compactField).Number == compactField
}

// Download writes a backup from connection to destination, and verifies its SHA-256. It is in the
// compact format, unless the server is etcd. Download calls report with the bytes received so far.
// If omission is not nil, the file is valid, but lacks the keys that it names.
func Download(ctx context.Context, connection grpc.ClientConnInterface, destination io.Writer, report func(byteCount int64)) (omission, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source, err := openDownload(ctx, connection, nil)
	if err != nil {
		return nil, err
	}
	source.report = report
	verifier := &verifyingReader{source: source, digest: sha256.New()}
	// The ReadFrom of a bufio.Writer would keep the error of the source, and return it from Flush.
	if _, err = io.Copy(struct{ io.Writer }{destination}, verifier); status.Code(err) == codes.DataLoss && verifier.hasTrailer() {
		return err, nil
	}
	return nil, err
}

// downloadReader reads the blobs of a Snapshot call.
type downloadReader struct {
	stream    pb.Maintenance_SnapshotClient
	report    func(byteCount int64)
	unread    []byte
	byteCount int64
}

// openDownload requests the compact format, with fields added to the request. The call lasts until ctx ends.
func openDownload(ctx context.Context, connection grpc.ClientConnInterface, fields []byte) (*downloadReader, error) {
	request := &pb.SnapshotRequest{}
	request.ProtoReflect().SetUnknown(appendVarintField(fields, compactField, 1))
	stream, err := pb.NewMaintenanceClient(connection).Snapshot(ctx, request)
	return &downloadReader{stream: stream, report: func(int64) {}}, err
}

func (r *downloadReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		response, err := r.stream.Recv()
		if err != nil {
			return 0, err
		}
		r.unread = response.Blob
		r.byteCount += int64(len(response.Blob))
		r.report(r.byteCount)
	}
	length := copy(buffer, r.unread)
	r.unread = r.unread[length:]
	return length, nil
}

// ErrCorrupt is wrapped by the errors of data that was read completely, but is not what was written.
var ErrCorrupt = errors.New("the backup is corrupt")

// NewVerifyingReader returns a reader of source that ends with io.EOF only if source ends with the SHA-256 of its other bytes.
func NewVerifyingReader(source io.Reader) io.Reader {
	return &verifyingReader{source: source, digest: sha256.New()}
}

type verifyingReader struct {
	source io.Reader
	digest hash.Hash
	// unhashed has the bytes that may be the trailer.
	unhashed []byte
}

func (r *verifyingReader) hasTrailer() bool { return bytes.Equal(r.digest.Sum(nil), r.unhashed) }

func (r *verifyingReader) Read(buffer []byte) (int, error) {
	length, err := r.source.Read(buffer)
	r.unhashed = append(r.unhashed, buffer[:length]...)
	bodyBytes := max(len(r.unhashed)-sha256.Size, 0)
	r.digest.Write(r.unhashed[:bodyBytes])
	r.unhashed = append(r.unhashed[:0], r.unhashed[bodyBytes:]...)
	if errors.Is(err, io.EOF) && !r.hasTrailer() {
		err = fmt.Errorf("%w: its SHA-256 is %x, expected %x", ErrCorrupt, r.digest.Sum(nil), r.unhashed)
	}
	return length, err
}
