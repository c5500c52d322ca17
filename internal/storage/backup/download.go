package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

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
func Download(ctx context.Context, connection grpc.ClientConnInterface, destination io.Writer, report func(byteCount int64)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &pb.SnapshotRequest{}
	request.ProtoReflect().SetUnknown(appendVarintField(nil, compactField, 1))
	stream, err := pb.NewMaintenanceClient(connection).Snapshot(ctx, request)
	if err != nil {
		return err
	}
	digest := sha256.New()
	// unhashed ends with the bytes that may be the trailer.
	var unhashed []byte
	for byteCount := int64(0); ; {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if _, err := destination.Write(response.Blob); err != nil {
			return err
		}
		unhashed = append(unhashed, response.Blob...)
		bodyBytes := max(len(unhashed)-sha256.Size, 0)
		digest.Write(unhashed[:bodyBytes])
		unhashed = append(unhashed[:0], unhashed[bodyBytes:]...)
		byteCount += int64(len(response.Blob))
		report(byteCount)
	}
	if sum := digest.Sum(nil); !bytes.Equal(sum, unhashed) {
		return fmt.Errorf("the download is corrupt: its SHA-256 is %x, expected %x", sum, unhashed)
	}
	return nil
}
