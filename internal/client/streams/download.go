package streams

import (
	"cmp"
	"context"
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/client/upstream"
)

const (
	rangeResponseField = 1 // of RangeStreamResponse
	headerField        = 1 // of RangeResponse
	keyValuesField     = 2 // of RangeResponse
	keyField           = 1 // of KeyValue
)

// readResponses sends request on a stream that ends with ctx, and passes each response to handle,
// which may return io.EOF after the last.
func (c Call) readResponses(ctx context.Context, route *upstream.Route, method string, request []byte, handle func(response []byte) error) error {
	stream, err := c.openMemberStream(ctx, route, method, false)
	if err != nil {
		return err
	}
	stream.Send(request)
	// grpc-go starts the handler only after the end of the requests.
	for err = stream.stream.CloseSend(); err == nil; {
		var response []byte
		if response, err = stream.Receive(); err == nil {
			err = handle(response)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// ServeSnapshot sends a backup. It can change members only before the first chunk, because their backups differ.
func (c Call) ServeSnapshot(ctx context.Context, request []byte) error {
	return c.followRoutes(ctx, func(route *upstream.Route) (canMove bool, _ error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		detachRoute, hasSent := context.AfterFunc(route.Context(), cancel), false
		err := c.readResponses(ctx, route, pb.Maintenance_Snapshot_FullMethodName, request, func(chunk []byte) error {
			if !hasSent && !detachRoute() {
				return context.Cause(route.Context())
			}
			hasSent = true
			return c.Client.SendResponse(chunk, nil)
		})
		return !hasSent, err
	})
}

// rangeCursor is the position of a RangeStream, from which another member continues it.
type rangeCursor struct {
	call Call
	// request selects the keys that the client has not received.
	request *pb.RangeRequest
	// isPinned is set if ServeRangeStream has chosen request.Revision.
	isPinned bool
	// sentCount keys were sent, of which previousCount came from earlier members.
	sentCount, previousCount int64
}

// ServeRangeStream sends the chunks of request, which it changes. They are all of one revision, whichever members they come from.
func (c Call) ServeRangeStream(ctx context.Context, request *pb.RangeRequest) error {
	// Only the last chunk names the revision that a member has chosen, which is too late for a move.
	cursor := rangeCursor{call: c, request: request, isPinned: request.Revision <= 0 && !keyrange.IsSingleChunk(request)}
	for {
		if err := cursor.pinRevision(ctx); err != nil {
			return err
		}
		err := c.followRoutes(ctx, cursor.serveRoute)
		if !cursor.isPinned || cursor.sentCount > 0 || !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return err
		}
	}
}

// pinRevision learns the current revision from a read of the first key.
func (r *rangeCursor) pinRevision(ctx context.Context) error {
	if !r.isPinned {
		return nil
	}
	request, _ := proto.Marshal(&pb.RangeRequest{Key: r.request.Key, CountOnly: true}) // Only a string field can make it fail.
	response, err := r.call.Cluster.CallForClient(ctx, upstream.Request{Method: pb.KV_Range_FullMethodName, Metadata: r.call.Client.GetMetadata(), Body: request})
	if err == nil {
		r.request.Revision = upstream.ReadRevision(response.Data)
		response.Release()
	}
	return err
}

func (r *rangeCursor) serveRoute(route *upstream.Route) (canMove bool, _ error) {
	r.previousCount = r.sentCount
	request, err := proto.Marshal(r.request)
	if err != nil {
		return false, err
	}
	return true, r.call.readResponses(route.Context(), route, pb.KV_RangeStream_FullMethodName, request, r.sendChunk)
}

func (r *rangeCursor) sendChunk(chunk []byte) (err error) {
	var lastKeyValue []byte
	var keyCount int64
	for field := range wire.IterateFields(wire.FindField(chunk, rangeResponseField).Bytes) {
		switch field.Number {
		case headerField:
			return r.sendLastChunk(chunk)
		case keyValuesField:
			lastKeyValue, keyCount = field.Bytes, keyCount+1
		}
	}
	r.sentCount += keyCount
	if keyCount > 0 {
		r.request.Key = append(append(r.request.Key[:0], wire.FindField(lastKeyValue, keyField).Bytes...), 0)
	}
	if r.request.Limit > 0 {
		// The chunk that reaches the limit is the last.
		r.request.Limit -= keyCount
	}
	return r.call.Client.SendResponse(chunk, nil)
}

// sendLastChunk makes the count and the revision describe the whole stream, and returns io.EOF.
func (r *rangeCursor) sendLastChunk(chunk []byte) (err error) {
	if r.previousCount > 0 || r.isPinned {
		var last pb.RangeStreamResponse
		if err := proto.Unmarshal(chunk, &last); err != nil {
			return err
		}
		last.RangeResponse.Count += r.previousCount
		if r.isPinned {
			last.RangeResponse.Header.Revision = r.request.Revision
		}
		if chunk, err = proto.Marshal(&last); err != nil {
			return err
		}
	}
	return cmp.Or(r.call.Client.SendResponse(chunk, nil), io.EOF)
}
