package api

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/zone"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// maxPeerURLBytes bounds a member's peer URLs, so that the configuration fits every message that carries it.
const maxPeerURLBytes = 8 << 10

type clusterService struct {
	pb.UnimplementedClusterServer
	*backend
}

func convertMember(source raft.Member) *pb.Member {
	// Release 0.5.0 accepted a name that is not UTF-8, with which no response can be encoded.
	name := strings.ToValidUTF8(source.Name, "?")
	converted := &pb.Member{ID: source.ID, Name: name, PeerURLs: source.PeerURLs, ClientURLs: source.ClientURLs, IsLearner: source.IsPermanentLearner()}
	zone.AddToMember(converted, source.Zone)
	return converted
}

func convertMembers(configuration *raft.Configuration) []*pb.Member {
	members := make([]*pb.Member, len(configuration.Members))
	for i, source := range configuration.Members {
		members[i] = convertMember(source)
	}
	return members
}

// getCommittedConfiguration returns the applied membership. Before the first
// entry is applied it returns the initial one, and nil while the member forms.
func (s *backend) getCommittedConfiguration() *raft.Configuration {
	if machine := s.reader.Machine(); machine != nil && machine.Applied().Configuration != nil {
		return machine.Applied().Configuration
	}
	return s.reader.GetConfiguration()
}

// MemberList answers a request that is not linearizable even without a quorum,
// when an operator needs it most.
func (s clusterService) MemberList(ctx context.Context, request *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	if request.Linearizable {
		if err := s.reader.WaitLinearizable(ctx); err != nil {
			return nil, err
		}
	}
	configuration := s.getCommittedConfiguration()
	if configuration == nil {
		return nil, apierror.ErrRedirect
	}
	return &pb.MemberListResponse{Header: s.newHeader(0), Members: convertMembers(configuration)}, nil
}

func (s clusterService) MemberAdd(ctx context.Context, request *pb.MemberAddRequest) (*pb.MemberAddResponse, error) {
	peerURLs, err := s.normalizePeerURLs(request.PeerURLs)
	if err != nil {
		return nil, err
	}
	isReplica := isReplicaAddRequest(request) && s.getCommittedConfiguration().GetVersion() >= version.Cluster4
	if request.IsLearner && !isReplica {
		if err := s.reader.WaitLinearizable(ctx); err != nil {
			return nil, err
		}
		if s.reader.GetConfiguration().CountLimitedLearners() >= s.config.MaxLearners {
			return nil, rpctypes.ErrGRPCTooManyLearners
		}
	}
	added := raft.Member{ID: 1 + rand.Uint64N(math.MaxUint64), PeerURLs: peerURLs, IsLearner: request.IsLearner, IsReplica: isReplica}
	members, err := s.applyChange(ctx, raft.Change{Type: raft.ChangeAdd, Member: added})
	if err != nil {
		return nil, err
	}
	return &pb.MemberAddResponse{Header: s.newHeader(0), Member: convertMember(added), Members: members}, nil
}

func (s clusterService) MemberRemove(ctx context.Context, request *pb.MemberRemoveRequest) (*pb.MemberRemoveResponse, error) {
	members, err := s.changeMembership(ctx, raft.ChangeRemove, raft.Member{ID: request.ID})
	if err != nil {
		return nil, err
	}
	// A member that removes itself may never apply the change.
	members = slices.DeleteFunc(members, func(m *pb.Member) bool { return m.ID == request.ID })
	return &pb.MemberRemoveResponse{Header: s.newHeader(0), Members: members}, nil
}

func (s clusterService) MemberUpdate(ctx context.Context, request *pb.MemberUpdateRequest) (*pb.MemberUpdateResponse, error) {
	peerURLs, err := s.normalizePeerURLs(request.PeerURLs)
	if err != nil {
		return nil, err
	}
	members, err := s.changeMembership(ctx, raft.ChangeUpdate, raft.Member{ID: request.ID, PeerURLs: peerURLs})
	if err != nil {
		return nil, err
	}
	return &pb.MemberUpdateResponse{Header: s.newHeader(0), Members: members}, nil
}

func (s clusterService) MemberPromote(ctx context.Context, request *pb.MemberPromoteRequest) (*pb.MemberPromoteResponse, error) {
	members, err := s.changeMembership(ctx, raft.ChangePromote, raft.Member{ID: request.ID})
	if err != nil {
		return nil, err
	}
	return &pb.MemberPromoteResponse{Header: s.newHeader(0), Members: members}, nil
}

// normalizePeerURLs returns texts in the form that --initial-cluster is compared in.
func (s clusterService) normalizePeerURLs(texts []string) ([]string, error) {
	if len(texts) == 0 || len(strings.Join(texts, ",")) > maxPeerURLBytes {
		return nil, rpctypes.ErrGRPCMemberBadURLs
	}
	normalized := make([]string, len(texts))
	for i, text := range texts {
		parsed, err := config.ParseURL(text)
		if network, _ := config.GetAddress(parsed); err != nil || network != "tcp" {
			return nil, rpctypes.ErrGRPCMemberBadURLs
		}
		normalized[i] = parsed.String()
	}
	slices.Sort(normalized)
	return slices.Compact(normalized), nil
}

var membershipErrors = map[error]error{
	raft.ErrMemberExists:     rpctypes.ErrGRPCMemberExist,
	raft.ErrPeerURLExists:    rpctypes.ErrGRPCPeerURLExist,
	raft.ErrMemberNotFound:   rpctypes.ErrGRPCMemberNotFound,
	raft.ErrMemberNotLearner: rpctypes.ErrGRPCMemberNotLearner,
	raft.ErrLearnerNotReady:  rpctypes.ErrGRPCLearnerNotReady,
	raft.ErrTooManyLearners:  rpctypes.ErrGRPCTooManyLearners,
}

// changeMembership commits one change and returns the resulting members.
func (s clusterService) changeMembership(ctx context.Context, changeType raft.ChangeType, target raft.Member) ([]*pb.Member, error) {
	return s.applyChange(ctx, raft.Change{Type: changeType, Member: target})
}

func (s clusterService) applyChange(ctx context.Context, change raft.Change) ([]*pb.Member, error) {
	err := s.admin.ChangeMembership(ctx, change)
	if err == nil {
		return convertMembers(s.getCommittedConfiguration()), nil
	}
	for cause, converted := range membershipErrors {
		if errors.Is(err, cause) {
			return nil, converted
		}
	}
	if _, isStatus := status.FromError(err); isStatus {
		return nil, err
	}
	// No etcd error could carry the reason, such as which members are inactive.
	return nil, status.Errorf(codes.FailedPrecondition, "steadykv: membership change refused: %v", err)
}
