package compat

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/harness"
)

const (
	progressRequestInterval = 20 * time.Millisecond
	streamWatchID           = -1
)

// watchStream is a Watch call without clientv3, which hides IDs and resumption.
type watchStream struct {
	t         *testing.T
	stream    pb.Watch_WatchClient
	responses chan *pb.WatchResponse
	err       error // Valid once responses is closed.
	// events holds the received events by watch ID.
	events map[int64][]*mvccpb.Event
}

// openWatchStream reads from the server only as fast as the test calls receive.
func openWatchStream(t *testing.T, connection *grpc.ClientConn) *watchStream {
	stream, err := pb.NewWatchClient(connection).Watch(t.Context(), load.GetStreamOptions()...)
	harness.RequireNoError(t, err)
	w := &watchStream{t: t, stream: stream, responses: make(chan *pb.WatchResponse), events: map[int64][]*mvccpb.Event{}}
	go func() {
		defer close(w.responses)
		for {
			var response *pb.WatchResponse
			response, w.err = stream.Recv()
			if w.err != nil {
				return
			}
			select {
			case w.responses <- response:
			case <-t.Context().Done():
			}
		}
	}()
	return w
}

// receiveUntil records events and returns the first response that isLast accepts.
// If requestsProgress is set, it keeps sending progress requests meanwhile.
func (w *watchStream) receiveUntil(requestsProgress bool, isLast func(*pb.WatchResponse) bool) *pb.WatchResponse {
	w.t.Helper()
	timeout := time.After(harness.Timeout)
	var progressTicks <-chan time.Time
	if requestsProgress {
		w.requestProgress()
		progressTicks = time.Tick(progressRequestInterval)
	}
	for {
		select {
		case response, isOpen := <-w.responses:
			if !isOpen {
				w.t.Fatalf("the watch stream ended: %v", w.err)
			}
			if len(response.Events) > 0 {
				w.events[response.WatchId] = append(w.events[response.WatchId], response.Events...)
			}
			if isLast(response) {
				return response
			}
		case <-progressTicks:
			w.requestProgress()
		case <-timeout:
			w.t.Fatalf("the expected watch response did not arrive within %s", harness.Timeout)
		}
	}
}

func (w *watchStream) send(request *pb.WatchRequest) {
	w.t.Helper()
	harness.RequireNoError(w.t, w.stream.Send(request))
}

func (w *watchStream) requestProgress() {
	w.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
}

func (w *watchStream) requestCancel(watchID int64) {
	w.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: watchID}}})
}

// createWatch returns the "created" response.
func (w *watchStream) createWatch(request *pb.WatchCreateRequest) *pb.WatchResponse {
	w.t.Helper()
	w.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
	return w.receiveUntil(false, (*pb.WatchResponse).GetCreated)
}

func (w *watchStream) waitForCancellation() *pb.WatchResponse {
	w.t.Helper()
	return w.receiveUntil(false, (*pb.WatchResponse).GetCanceled)
}

// waitForProgress returns once every watch has received its events up to revision.
func (w *watchStream) waitForProgress(revision int64) *pb.WatchResponse {
	w.t.Helper()
	return w.receiveUntil(true, func(response *pb.WatchResponse) bool {
		return response.Canceled || isStreamProgress(response) && response.Header.Revision >= revision
	})
}

func isStreamProgress(response *pb.WatchResponse) bool {
	return response.WatchId == streamWatchID && !response.Created && !response.Canceled
}
