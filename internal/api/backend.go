package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/timeline"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/member"
)

// backend is all that the etcd services use. It does not change after Start.
type backend struct {
	config   *config.Config
	reader   Reader
	proposer Proposer
	leases   Leases
	admin    Admin
	clients  *admission.Clients
	timeline *timeline.Recorder
}

// newMemberBackend returns a backend that source serves alone. Its clients field is not set yet.
func newMemberBackend(settings *config.Config, source *member.Member) backend {
	return backend{config: settings, reader: source, proposer: source, leases: source, admin: source, timeline: source.GetTimeline()}
}

// waitForMachine returns the state machine once it has every write that was acknowledged before the call.
func (s *backend) waitForMachine(ctx context.Context) (*state.Machine, error) {
	if err := s.reader.WaitLinearizable(ctx); err != nil {
		return nil, err
	}
	if machine := s.reader.Machine(); machine != nil {
		return machine, nil
	}
	return nil, apierror.ErrRedirect
}

// newHeader returns a response header with revision.
func (s *backend) newHeader(revision int64) *pb.ResponseHeader {
	header := &pb.ResponseHeader{Revision: revision}
	s.fillHeader(header)
	return header
}

// fillHeader sets all fields of header but the revision.
func (s *backend) fillHeader(header *pb.ResponseHeader) {
	view := s.reader.GetView()
	header.ClusterId, header.MemberId, header.RaftTerm = view.ClusterID, view.ID, view.Term
}

// newCurrentHeader returns a response header with the applied revision, which is 0 while the member loads.
func (s *backend) newCurrentHeader() *pb.ResponseHeader {
	if machine := s.reader.Machine(); machine != nil {
		return s.newHeader(machine.Store().Revision())
	}
	return s.newHeader(0)
}
