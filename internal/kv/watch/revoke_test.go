package watch

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
)

func denySecret(keys keyrange.Range) error {
	if keys.Contains([]byte("secret")) {
		return errors.New("denied")
	}
	return nil
}

func TestRevokeReplacesEventsOfEveryWatchByOneCancellation(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*fakeSource, *Stream)
		expected []string
	}{
		"active": {prepare: func(*fakeSource, *Stream) {}},
		"canceled, with its ID reused": {
			func(source *fakeSource, stream *Stream) {
				stream.Cancel(7)
				stream.Create(&pb.WatchCreateRequest{Key: []byte("public"), WatchId: 7})
				source.write(testValue, "public")
			},
			[]string{"7@2 created", "7@3 PUT:public@3"},
		},
		"compacted": {prepare: func(source *fakeSource, _ *Stream) {
			source.write(testValue, "secret")
			source.write(testValue, "secret")
			source.compact(4)
			source.trimRevision = 4
		}},
		// A stream without a watch gets no progress, as on etcd.
		"followed by progress": {prepare: func(_ *fakeSource, stream *Stream) {
			stream.NotifyIdle()
			stream.NotifyIdle()
			stream.RequestProgress()
		}},
		"followed by progress, with a permitted watch": {
			func(_ *fakeSource, stream *Stream) {
				stream.NotifyIdle()
				stream.NotifyIdle()
				stream.Create(&pb.WatchCreateRequest{Key: []byte("public")})
				stream.RequestProgress()
			},
			[]string{"0@2 created", "-1@2"},
		},
		"finished": {
			func(source *fakeSource, stream *Stream) {
				source.write(testValue, "public")
				stream.hub.Dispatch()
				stream.MarkClientV3()
				stream.Finish()
			},
			nil,
		},
	} {
		t.Run(name, func(t *testing.T) {
			source, stream := newTestStream(Config{})
			stream.Create(&pb.WatchCreateRequest{Key: []byte("secret"), WatchId: 7, ProgressNotify: true})
			source.write(testValue, "secret")
			runSteps(t, stream.hub)
			test.prepare(source, stream)
			runSteps(t, stream.hub)
			stream.Revoke(denySecret)
			expectResponses(t, stream, append([]string{"7@1 created", "7@1 canceled(denied)"}, test.expected...)...)
			if stream.queue.bytes != 0 || stream.queue.controlCount != 0 {
				t.Errorf("the empty queue has bytes=%d and controlCount=%d", stream.queue.bytes, stream.queue.controlCount)
			}
		})
	}
}

func TestFinishSendsNoStreamProgressAfterARevocation(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.MarkClientV3()
	stream.Create(newNotifiedRequest("a", 0))
	stream.Create(newNotifiedRequest("b", 0))
	source.write(testValue, "c")
	receiveAll(t, stream)
	stream.Revoke(func(keys keyrange.Range) error {
		if string(keys.Key) == "a" {
			return errors.New("denied")
		}
		return nil
	})
	stream.Finish()
	if responses := receiveAll(t, stream); len(responses) != 2 || !responses[0].Canceled || responses[1].WatchId != 1 || responses[1].Header.Revision != 2 {
		t.Errorf("responses = %v, expected a cancellation and progress at revision 2 for watch 1 alone", responses)
	}
}

func TestRevokedIdleWatchGetsNoQueuedProgress(t *testing.T) {
	_, stream := newTestStream(Config{})
	stream.Create(newNotifiedRequest("secret", 0))
	stream.Create(newRequest("public", 0))
	receiveAll(t, stream)
	stream.NotifyIdle()
	stream.RequestProgress()
	stream.Revoke(denySecret)
	expectResponses(t, stream, "0@1 canceled(denied)", "-1@1")
}
