package watchrelay

import (
	"errors"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var (
	createRequest   = encodeMessage(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{}}})
	cancelRequest   = encodeMessage(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{}}})
	progressRequest = encodeMessage(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
)

// steppedRelay is a Relay without a Driver, and its Budget.
type steppedRelay struct {
	*Relay
	t                       testing.TB
	responses               []*pb.WatchResponse
	freeBytes, seenRevision int64
}

// newSteppedRelay has watchCount watches that were created at revision 5, and room for one more.
func newSteppedRelay(t testing.TB, watchCount int64) *steppedRelay {
	r := &steppedRelay{t: t, freeBytes: (watchCount + 1) * watchOverheadBytes}
	r.Relay = New(Config{Budget: r, GetSeenRevision: func() int64 { return r.seenRevision }, Send: decodeBefore(func(response *pb.WatchResponse) error {
		r.responses = append(r.responses, response)
		return nil
	})})
	for id := range watchCount {
		r.submit(createRequest, true)
		r.TakeRequests()
		r.respond(5, &pb.WatchResponse{WatchId: id + 1, Created: true})
	}
	r.responses = nil
	return r
}

func (r *steppedRelay) TryReserve(byteCount int64) bool {
	if r.freeBytes < byteCount {
		return false
	}
	r.freeBytes -= byteCount
	return true
}

func (r *steppedRelay) Release(byteCount int64) { r.freeBytes += byteCount }

func (r *steppedRelay) submit(request []byte, expectedIsHandled bool) {
	if isHandled, err := r.HandleRequest(request); err != nil || isHandled != expectedIsHandled {
		r.t.Fatalf("HandleRequest returned %t and %v, expected %t", isHandled, err, expectedIsHandled)
	}
}

func (r *steppedRelay) respond(revision int64, response *pb.WatchResponse) {
	response.Header = &pb.ResponseHeader{Revision: revision}
	if err := r.HandleResponse(encodeMessage(response)); err != nil {
		r.t.Fatal(err)
	}
}

func TestWatchBeyondTheBudgetIsRejectedInOrder(t *testing.T) {
	r := newSteppedRelay(t, 1)
	r.submit(createRequest, true)
	r.submit(createRequest, false)
	r.respond(5, &pb.WatchResponse{WatchId: 2, Created: true})
	r.submit(createRequest, true)
	if len(r.responses) != 2 || r.responses[1].CancelReason != reasonTooManyWatches {
		t.Errorf("got %v, expected a creation and a rejection", r.responses)
	}
	r.submit(cancelRequest, true)
	r.submit(createRequest, true)
	r.Close()
	if len(r.responses) != 3 || r.freeBytes != 2*watchOverheadBytes {
		t.Errorf("got %v and freeBytes=%d, expected a cancellation and the whole budget", r.responses[2:], r.freeBytes)
	}
}

func TestUnconfirmedRejectionMovesTheWatch(t *testing.T) {
	for _, reason := range []error{status.Error(codes.Unavailable, "there is no connection available"), rpctypes.ErrGRPCTimeout} {
		// The rejection concerns the new watch if establishedCount is 0.
		for establishedCount := range int64(2) {
			r := newSteppedRelay(t, establishedCount)
			r.submit(createRequest, true)
			r.Restart()
			err := r.HandleResponse(encodeMessage(&pb.WatchResponse{
				Header: &pb.ResponseHeader{Revision: 5}, WatchId: noWatchID, Created: true, Canceled: true, CancelReason: reason.Error(),
			}))
			if status.Code(err) != codes.Unavailable || len(r.responses) != 0 {
				t.Fatalf("reason %q gave err=%v and responses %v, expected Unavailable and none", reason, err, r.responses)
			}
			r.Restart()
			for id := range establishedCount + 1 {
				r.respond(5, &pb.WatchResponse{WatchId: id + 1, Created: true})
			}
			if int64(len(r.active)) != establishedCount+1 || len(r.responses) != 1 || r.responses[0].WatchId != establishedCount {
				t.Errorf("got %d active watches and responses %v, expected %d and one creation", len(r.active), r.responses, establishedCount+1)
			}
		}
	}
}

func TestEarlierProgressDoesNotAnswerTheClient(t *testing.T) {
	for name, lastRevision := range map[string]int64{"caught up": 9, "restored": 7} {
		r := newSteppedRelay(t, 1)
		r.RequestProgress()
		r.seenRevision = 9
		r.submit(progressRequest, true)
		for _, revision := range []int64{6, lastRevision, lastRevision} {
			r.respond(revision, &pb.WatchResponse{WatchId: noWatchID})
		}
		if len(r.responses) != 1 || r.responses[0].Header.Revision != lastRevision {
			t.Errorf("%s: got %v, expected one response at revision %d", name, r.responses, lastRevision)
		}
	}
}

func TestProgressAdvancesOnlyEarlierWatches(t *testing.T) {
	r := newSteppedRelay(t, 1)
	r.submit(encodeMessage(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{StartRevision: 3}}}), true)
	r.respond(9, &pb.WatchResponse{WatchId: noWatchID})
	r.respond(9, &pb.WatchResponse{WatchId: 2, Created: true})
	r.Restart()
	var startRevisions []int64
	for _, data := range r.TakeRequests() {
		var request pb.WatchRequest
		if err := decodeMessage(data, &request); err != nil {
			t.Fatal(err)
		}
		startRevisions = append(startRevisions, request.GetCreateRequest().StartRevision)
	}
	if expected := []int64{9, 2}; !slices.Equal(startRevisions, expected) {
		t.Errorf("the watches resume at %v, expected %v", startRevisions, expected)
	}
}

func TestOnlyUnansweredRenewalsAreRepeated(t *testing.T) {
	renewals := NewRenewals(func([]byte) error { return nil })
	for id := range int64(maxPendingRenewals + 1) {
		if isHandled, err := renewals.HandleRequest(encodeMessage(&pb.LeaseKeepAliveRequest{ID: -id})); err != nil || isHandled != (id < maxPendingRenewals) {
			t.Fatalf("renewal %d: isHandled=%t, error %v", id, isHandled, err)
		}
	}
	err := renewals.HandleEOF()
	for id := int64(1); id < maxPendingRenewals; id++ {
		err = errors.Join(err, renewals.HandleResponse(encodeMessage(&pb.LeaseKeepAliveResponse{ID: -id})))
	}
	renewals.Restart()
	if requests := renewals.TakeRequests(); err != nil || len(requests) != 1 || len(requests[0]) != 0 {
		t.Errorf("repeated %q after error %v, expected the renewal of lease 0", requests, err)
	}
	if err := renewals.HandleResponse(nil); !errors.Is(err, ErrFinished) {
		t.Errorf("the last answer gave %v, expected %v", err, ErrFinished)
	}
}

func FuzzRelayReturnsItsBudget(f *testing.F) {
	f.Add(createRequest, encodeMessage(&pb.WatchResponse{Header: &pb.ResponseHeader{}, Created: true}), newEventResponse(6, 1))
	f.Fuzz(func(t *testing.T, request, first, second []byte) {
		r := newSteppedRelay(t, 1)
		_, _ = r.HandleRequest(request)
		if r.HandleResponse(first) == nil && r.HandleResponse(second) == nil {
			r.Restart()
		}
		r.Close()
		if r.freeBytes != 2*watchOverheadBytes {
			t.Errorf("freeBytes=%d after Close, expected %d", r.freeBytes, 2*watchOverheadBytes)
		}
	})
}

func newEventResponse(revision int64, valueBytes int) []byte {
	version := &mvccpb.KeyValue{Key: []byte("/registry/pods/default/name"), ModRevision: revision, Value: make([]byte, valueBytes)}
	return encodeMessage(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: revision}, WatchId: 1, Events: []*mvccpb.Event{{Kv: version, PrevKv: version}}})
}

func BenchmarkResponseAmong300000Watches(b *testing.B) {
	r := newSteppedRelay(b, 300_000)
	r.config.Send = func(_, _ []byte) error { return nil }
	for name, response := range map[string][]byte{
		"event": newEventResponse(6, 4<<10), "progress": encodeMessage(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 5}, WatchId: noWatchID}),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				r.watches[0].nextRevision = 6
				if err := r.HandleResponse(response); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestLostValueBeforeTheResumeRevisionCancelsNothing(t *testing.T) {
	r := newSteppedRelay(t, 1)
	r.Restart()
	// The first copy starts at revision 5, which the client does not need, and the second at 6.
	for index := range 2 {
		r.respond(9, &pb.WatchResponse{WatchId: int64(index + 1), Created: true})
		r.respond(9, &pb.WatchResponse{WatchId: int64(index + 1), Canceled: true, CancelReason: "lost"})
		if len(r.responses) != index {
			t.Fatalf("got %v after cancellation %d, expected %d responses", r.responses, index+1, index)
		}
	}
}

func TestMemberWithManyStreamsSlowsProgressRequests(t *testing.T) {
	r := newSteppedRelay(t, 1)
	progress := encodeMessage(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 5}, WatchId: noWatchID})
	for streamCount, expected := range map[int]time.Duration{100: time.Second, 8000: 4 * time.Second, 1 << 30: maxProgressInterval} {
		for _, response := range [][]byte{progress, newEventResponse(5, 1)} {
			if err := r.HandleResponse(AppendStreamCount(response, streamCount)); err != nil || r.getProgressInterval() != expected {
				t.Errorf("%d streams gave %v and the interval %v, expected %v", streamCount, err, r.getProgressInterval(), expected)
			}
		}
	}
}

func TestClientV3RepeatsARejectedResumptionItself(t *testing.T) {
	for _, isClientV3 := range []bool{false, true} {
		r := newSteppedRelay(t, 1)
		r.config.IsClientV3 = isClientV3
		r.Restart()
		err := r.HandleResponse(encodeMessage(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 5}, WatchId: noWatchID, Created: true, Canceled: true, CancelReason: "denied"}))
		isCanceled := err == nil && len(r.responses) == 1 && r.responses[0].CancelReason == "denied"
		isEnded := errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) && len(r.responses) == 0
		if isEnded != isClientV3 || isCanceled == isClientV3 {
			t.Errorf("isClientV3=%t gave err=%v and responses %v, expected only clientv3's stream to end", isClientV3, err, r.responses)
		}
	}
}
