package watch

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func newNotifiedRequest(key string, startRevision int64) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte(key), StartRevision: startRevision, ProgressNotify: true}
}

func TestFinishSendsNoProgressAtRevisionOfEvent(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.MarkClientV3()
	stream.Create(newNotifiedRequest("a", 0))
	stream.Create(newNotifiedRequest("b", 0))
	source.write(testValue, "a")
	source.write(testValue, "b")
	runSteps(t, stream.hub)
	stream.Finish()
	expectResponses(t, stream, "0@1 created", "1@1 created", "0@2 PUT:a@2", "1@3 PUT:b@3", "0@3")
}

func TestFinishSendsProgressOnlyOnRequestOrInsteadOfAnEarlierEvent(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.MarkClientV3()
	source.write(testValue, "a")
	runSteps(t, stream.hub)
	for _, request := range []*pb.WatchCreateRequest{
		newRequest("a", 0), newRequest("b", 0), newRequest("a", 3), newNotifiedRequest("b", 0), newNotifiedRequest("b", 9),
	} {
		stream.Create(request)
	}
	source.write(testValue, "c")
	receiveAll(t, stream)
	stream.Finish()
	source.write(testValue, "a")
	expectResponses(t, stream, "0@3", "3@3")
}

func TestProgressBelowAStartRevisionRequiresAllowEarlyProgress(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.Create(newRequest("a", 0))
	stream.Create(newRequest("a", 9))
	stream.RequestProgress()
	expectResponses(t, stream, "0@1 created", "1@1 created")
	stream.AllowEarlyProgress()
	source.write(testValue, "a")
	stream.RequestProgress()
	expectResponses(t, stream, "0@2 PUT:a@2", "-1@2")
}
