package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/node/member"
)

// backend is all that the etcd services and the authorizer use. It does not change after Start.
type backend struct {
	config  *config.Config
	member  *member.Member
	clients *admission.Clients
}

// newHeader returns a response header with revision.
func (s *backend) newHeader(revision int64) *pb.ResponseHeader {
	header := &pb.ResponseHeader{Revision: revision}
	s.fillHeader(header)
	return header
}

// fillHeader sets all fields of header but the revision.
func (s *backend) fillHeader(header *pb.ResponseHeader) {
	view := s.member.GetView()
	header.ClusterId, header.MemberId, header.RaftTerm = view.ClusterID, view.ID, view.Term
}

// newCurrentHeader returns a response header with the applied revision, which is 0 while the member loads.
func (s *backend) newCurrentHeader() *pb.ResponseHeader {
	if machine := s.member.Machine(); machine != nil {
		return s.newHeader(machine.Store().Revision())
	}
	return s.newHeader(0)
}
