package upstream

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Bug 2213.
func TestMemberIsUploadingWhileItsQueueHasProgress(t *testing.T) {
	cluster, members := startFakeCluster(t)
	var target *link
	cluster.update(func(time.Time) { target = cluster.links[0] })
	isUploading := func(now time.Time) (result bool) {
		cluster.update(func(time.Time) { result = target.member.IsUploading != nil && target.member.IsUploading(now) })
		return result
	}
	if isUploading(time.Now()) {
		t.Error("an idle connection is uploading")
	}
	for _, m := range members {
		m.readMutex.Lock()
		defer m.readMutex.Unlock()
	}
	header := newHeader(t.Context(), pb.KV_Put_FullMethodName, Metadata{}, "", 0)
	defer target.StartCall(header, nil, make([]byte, 32<<20), make(chan struct{}, 1)).Close()
	now := time.Now()
	waitUntil(t, "the connection is uploading", func() bool { return isUploading(now) })
	waitUntil(t, "the connection without acknowledgements is not uploading", func() bool {
		now = now.Add(maxUploadSilence)
		return !isUploading(now)
	})
	if queue := target.ReadSendQueue(); queue.UnsentBytes < minUploadBytes {
		t.Errorf("queue=%+v, expected at least %d unsent bytes", queue, minUploadBytes)
	}
}
