package api

import (
	"context"
	"net/http"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/timeline"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// registerTimeline adds timeline.Path.
func (s *backend) registerTimeline(mux *http.ServeMux) {
	mux.HandleFunc("POST "+timeline.Path, func(http.ResponseWriter, *http.Request) { s.timeline.Start() })
	mux.HandleFunc("DELETE "+timeline.Path, func(writer http.ResponseWriter, _ *http.Request) {
		serving.WriteJSON(writer, http.StatusOK, s.timeline.Stop())
	})
}

// recordWrite adds the call of ctx to the timeline, if its response is sampled. proposedAt is a result of Recorder.ReadClock.
func (s *backend) recordWrite(ctx context.Context, response *pb.TxnResponse, proposedAt int64) {
	revision := response.Header.Revision
	if proposedAt == 0 || !response.Succeeded || !timeline.IsSampled(revision) {
		return
	}
	readAt, startedAt := grpcserver.GetCallTimes(ctx)
	s.timeline.Record(timeline.Event{Kind: timeline.CallQueued, Revision: revision, Start: readAt, End: startedAt})
	s.timeline.Record(timeline.Event{Kind: timeline.CallProposed, Revision: revision, Start: proposedAt})
}
