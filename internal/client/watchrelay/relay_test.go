package watchrelay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/kv/watch/resume"
)

const eventsPerRevision = 3

var errStreamLost = errors.New("the stream was lost")

// fakeUpstream is a member, and its only stream. Each revision has eventsPerRevision events for every watch.
type fakeUpstream struct {
	revision, compactRevision int64
	// responseLimit is the number of responses after which the stream fails.
	responseLimit int
	ctx           context.Context
	responses     chan *pb.WatchResponse
}

func (f *fakeUpstream) open(ctx context.Context) *fakeUpstream {
	f.ctx, f.responses = ctx, make(chan *pb.WatchResponse, 1<<12)
	return f
}

func (f *fakeUpstream) Send(data []byte) {
	request := new(pb.WatchRequest)
	if err := proto.Unmarshal(data, request); err != nil {
		panic(err)
	}
	header, create := &pb.ResponseHeader{Revision: f.revision}, request.GetCreateRequest()
	switch {
	case request.GetProgressRequest() != nil:
		f.responses <- &pb.WatchResponse{Header: header, WatchId: noWatchID}
	case create == nil:
		f.responses <- &pb.WatchResponse{Header: header, WatchId: request.GetCancelRequest().WatchId, Canceled: true}
	case string(create.Key) == "denied":
		f.responses <- &pb.WatchResponse{Header: header, WatchId: noWatchID, Created: true, Canceled: true}
	default:
		f.responses <- &pb.WatchResponse{Header: header, WatchId: create.WatchId, Created: true}
		f.replayEvents(header, create)
	}
}

func (f *fakeUpstream) replayEvents(header *pb.ResponseHeader, create *pb.WatchCreateRequest) {
	if create.StartRevision != 0 && create.StartRevision < f.compactRevision {
		f.responses <- &pb.WatchResponse{Header: header, WatchId: create.WatchId, Canceled: true, CompactRevision: f.compactRevision}
		return
	}
	for revision := create.StartRevision; revision != 0 && revision <= f.revision; revision++ {
		for i := range int64(eventsPerRevision) {
			event := &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: revision, Version: i}}
			f.responses <- &pb.WatchResponse{Header: header, WatchId: create.WatchId, Events: []*mvccpb.Event{event}, Fragment: i < eventsPerRevision-1}
		}
	}
}

func (f *fakeUpstream) Receive() ([]byte, error) {
	f.responseLimit--
	if f.responseLimit < 0 {
		return nil, errStreamLost
	}
	select {
	case response := <-f.responses:
		return proto.Marshal(response)
	case <-f.ctx.Done():
		return nil, f.ctx.Err()
	}
}

func encodeMessage(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}

// decodeBefore returns a Config.Send that passes each response to handle.
func decodeBefore(handle func(*pb.WatchResponse) error) func(head, events []byte) error {
	return func(head, events []byte) error {
		response := new(pb.WatchResponse)
		if err := proto.Unmarshal(slices.Concat(head, events), response); err != nil {
			return err
		}
		return handle(response)
	}
}

func newDecodingDriver(handover resume.Handover, handle func(*pb.WatchResponse) error) *Driver {
	return NewDriver(New(Config{Handover: handover, Send: decodeBefore(handle)}))
}

func TestUpstreamFailuresCauseNoGapOrDuplicate(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			const lastRevision = 60
			random, eventCounts := rand.New(rand.NewPCG(seed, 0)), make([]int64, 3)
			var handover resume.Handover
			for id := range eventCounts {
				handover.Watches = append(handover.Watches, resume.Watch{Request: &pb.WatchCreateRequest{WatchId: int64(id), StartRevision: 1}})
			}
			var previous *pb.WatchResponse
			relay := newDecodingDriver(handover, func(response *pb.WatchResponse) error {
				// clientv3 discards such a response.
				if previous.GetFragment() && previous.WatchId != response.WatchId {
					return fmt.Errorf("response %v follows the fragment %v", response, previous)
				}
				previous = response
				count := &eventCounts[response.WatchId]
				if len(response.Events) != 1 || (response.Events[0].Kv.ModRevision-1)*eventsPerRevision+response.Events[0].Kv.Version != *count {
					return fmt.Errorf("response %v after %d events", response, *count)
				}
				*count++
				return nil
			})
			for revision := int64(5); slices.Min(eventCounts) < lastRevision*eventsPerRevision; revision++ {
				// An upstream may be behind the previous one.
				upstream := &fakeUpstream{revision: min(revision-random.Int64N(5), lastRevision), responseLimit: random.IntN(50)}
				if err := relay.Run(upstream.open(t.Context())); !errors.Is(err, errStreamLost) || revision > 100*lastRevision {
					t.Fatalf("seed %d: Run returned %v with eventCounts=%v", seed, err, eventCounts)
				}
			}
		})
	}
}

func TestClientSeesOneStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var responses []string
		relay := newDecodingDriver(resume.Handover{}, func(r *pb.WatchResponse) error {
			responses = append(responses, fmt.Sprintf("id=%d created=%t canceled=%t compact=%d", r.WatchId, r.Created, r.Canceled, r.CompactRevision))
			return nil
		})
		assertResponses := func(upstream fakeUpstream, request *pb.WatchRequest, expected ...string) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 2*minProgressInterval)
			defer cancel()
			time.AfterFunc(time.Millisecond, func() { _ = relay.Submit(encodeMessage(request)) })
			responses, upstream.responseLimit = nil, 1000
			_ = relay.Run(upstream.open(ctx))
			if !slices.Equal(responses, expected) {
				t.Errorf("request %v got %q, expected %q", request, responses, expected)
			}
		}
		newCreation := func(key string, id int64) *pb.WatchRequest {
			return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key), WatchId: id}}}
		}
		newCancellation := func(id int64) *pb.WatchRequest {
			return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}}
		}
		idle := fakeUpstream{revision: 5}
		assertResponses(idle, newCreation("a", 1), "id=1 created=true canceled=false compact=0")
		assertResponses(idle, newCreation("a", 1), "id=-1 created=true canceled=true compact=0")
		assertResponses(idle, newCreation("denied", 0), "id=-1 created=true canceled=true compact=0")
		assertResponses(idle, newCreation("a", 0), "id=0 created=true canceled=false compact=0")
		assertResponses(idle, newCreation("a", 0), "id=2 created=true canceled=false compact=0")
		assertResponses(idle, newCancellation(0), "id=0 created=false canceled=true compact=0")
		assertResponses(idle, newCancellation(1), "id=1 created=false canceled=true compact=0")
		assertResponses(idle, newCancellation(1))
		// Only an upstream that has reached the watch's creation answers a progress request.
		assertResponses(fakeUpstream{revision: 4}, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
		assertResponses(idle, nil, "id=-1 created=false canceled=false compact=0")
		assertResponses(fakeUpstream{revision: 6, compactRevision: 6}, nil, slices.Repeat([]string{"id=2 created=false canceled=false compact=0"}, eventsPerRevision)...)
		assertResponses(fakeUpstream{revision: 8, compactRevision: 8}, nil, "id=2 created=false canceled=true compact=8")
		assertResponses(fakeUpstream{revision: 9}, nil)
	})
}
