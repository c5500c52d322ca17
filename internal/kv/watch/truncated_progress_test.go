package watch

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestPausedClientResumesIdleWatchesAfterCancellation(t *testing.T) {
	checkPausedClientResumesIdleWatches(t, true, newRequest)
	checkPausedClientResumesIdleWatches(t, true, newNotifiedRequest)
}

func TestPausedClientResumesIdleWatchesWithoutCancellation(t *testing.T) {
	checkPausedClientResumesIdleWatches(t, false, newRequest)
	checkPausedClientResumesIdleWatches(t, false, newNotifiedRequest)
}

// checkPausedClientResumesIdleWatches models a clientv3 that is paused until its member has exited,
// and therefore receives only the final responses that fit in its flow control window.
func checkPausedClientResumesIdleWatches(t *testing.T, hasCancellation bool, newIdleRequest func(key string, startRevision int64) *pb.WatchCreateRequest) {
	const watchCount, windowBytes, grpcPrefixBytes = 10_000, 64 << 10, 5
	source, stream := newTestStream(Config{})
	stream.MarkClientV3()
	resumeRevisions := make([]int64, watchCount)
	for id := range resumeRevisions {
		stream.Create(newIdleRequest("idle", 0))
		resumeRevisions[id] = receiveAll(t, stream)[0].Header.Revision
	}
	stream.Create(newRequest("temporary", 0))
	if hasCancellation {
		stream.Cancel(watchCount)
	}
	source.write(testValue, "other")
	source.write(testValue, "other")
	receiveAll(t, stream)
	source.compact(source.Revision())

	stream.Finish()
	sentBytes := 0
	for _, response := range receiveAll(t, stream) {
		sentBytes += grpcPrefixBytes + proto.Size(response)
		if sentBytes > windowBytes {
			break
		}
		if response.WatchId == noWatchID {
			for id := range resumeRevisions {
				resumeRevisions[id] = response.Header.Revision + 1
			}
		} else if response.WatchId < watchCount {
			resumeRevisions[response.WatchId] = response.Header.Revision + 1
		}
	}
	stream.Close()

	resumedStream, compactedCount := newClientV3StreamOf(stream.hub), 0
	for _, revision := range resumeRevisions {
		resumedStream.Create(newIdleRequest("idle", revision))
		for _, response := range receiveAll(t, resumedStream) {
			if response.CompactRevision != 0 {
				compactedCount++
			}
		}
	}
	if compactedCount > 0 {
		t.Errorf("%d of %d idle watches ended as compacted, expected none", compactedCount, watchCount)
	}
}
