package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

// commitEmptyRevision returns a revision without a change, or 0 after a failure.
func (c *call) commitEmptyRevision() int64 {
	result, _ := c.server.proposer.Propose(c.ctx, state.NewEmptyRevisionCommand())
	return result.Revision
}

// selectCreationRevision gives a watch of clientv3 a "created" revision at which it can resume.
func (w *watchSession) selectCreationRevision(c *call, request *pb.WatchCreateRequest) {
	if _, isRelayed := resume.GetIdleRevision(request); request.StartRevision != 0 || !isRelayed && !serving.IsClientV3(c.ctx) {
		return
	}
	revision := w.stream.FindIdleRevision(request)
	if revision == 0 {
		revision = c.commitEmptyRevision()
	}
	w.stream.SetCreationRevision(revision)
}
