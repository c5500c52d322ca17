package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// maintenanceService leaves Downgrade unimplemented: there is no older version to return to.
type maintenanceService struct {
	pb.UnimplementedMaintenanceServer
	*backend
}

// Status answers in every mode, without waiting for the disk or for peers.
func (s maintenanceService) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	current := s.admin.Status()
	response := &pb.StatusResponse{
		Header:           s.newHeader(current.Revision),
		Version:          version.Etcd,
		StorageVersion:   version.EtcdCluster,
		Leader:           current.Leader,
		RaftTerm:         current.Term,
		RaftIndex:        current.CommitIndex,
		RaftAppliedIndex: current.AppliedIndex,
		DbSize:           current.DiskBytes - current.FreeFileBytes,
		DbSizeInUse:      current.InUseBytes,
		DbSizeQuota:      current.QuotaBytes,
		IsLearner:        current.IsLearner,
		DowngradeInfo:    &pb.DowngradeInfo{},
	}
	if current.Leader == 0 {
		response.Errors = append(response.Errors, rpctypes.ErrNoLeader.Error())
	}
	for _, alarm := range convertAlarms(s.listAlarms()) {
		response.Errors = append(response.Errors, alarm.String())
	}
	response.Errors = append(response.Errors, current.Errors...)
	if err := s.reader.CheckHistory(); err != nil {
		response.Errors = append(response.Errors, err.Error())
	}
	return response, nil
}

// listAlarms returns the alarms that this member has applied.
func (s *backend) listAlarms() []state.Alarm {
	if machine := s.reader.Machine(); machine != nil {
		return machine.Alarms()
	}
	return nil
}

func convertAlarms(alarms []state.Alarm) []*pb.AlarmMember {
	var converted []*pb.AlarmMember
	for _, alarm := range alarms {
		converted = append(converted, &pb.AlarmMember{MemberID: alarm.MemberID, Alarm: alarm.Type})
	}
	return converted
}

func (s maintenanceService) Alarm(ctx context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	_, isKnownAction := pb.AlarmRequest_AlarmAction_name[int32(request.Action)]
	if _, isKnownType := pb.AlarmType_name[int32(request.Alarm)]; !isKnownAction || !isKnownType {
		return nil, status.Errorf(codes.InvalidArgument, "steadykv: unknown alarm action %v or type %v", request.Action, request.Alarm)
	}
	if request.Action == pb.AlarmRequest_GET {
		if err := s.reader.WaitLinearizable(ctx); err != nil {
			return nil, err
		}
		// `etcdctl endpoint health` reads a key and lists the alarms. Only this call can fail without harm to applications.
		if err := s.reader.CheckHistory(); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		response := &pb.AlarmResponse{Header: s.newCurrentHeader()}
		for _, alarm := range convertAlarms(s.listAlarms()) {
			if request.Alarm == pb.AlarmType_NONE || request.Alarm == alarm.Alarm {
				response.Alarms = append(response.Alarms, alarm)
			}
		}
		return response, nil
	}
	if request.Alarm == pb.AlarmType_NONE {
		return &pb.AlarmResponse{Header: s.newCurrentHeader()}, nil
	}
	alarm := state.Alarm{MemberID: request.MemberID, Type: request.Alarm}
	result, err := s.proposeWithClientID(ctx, state.NewAlarmCommand(alarm, request.Action == pb.AlarmRequest_ACTIVATE))
	if err != nil {
		return nil, err
	}
	return &pb.AlarmResponse{Header: s.newHeader(result.Revision), Alarms: convertAlarms(result.Alarms)}, nil
}

// Defragment does nothing, because the cleaner reclaims space continuously.
func (s maintenanceService) Defragment(context.Context, *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	return &pb.DefragmentResponse{Header: s.newCurrentHeader()}, nil
}

// Hash returns a hash of this member's current keys, leases and auth state.
func (s maintenanceService) Hash(context.Context, *pb.HashRequest) (*pb.HashResponse, error) {
	machine := s.reader.Machine()
	if machine == nil {
		return nil, apierror.ErrRedirect
	}
	hash := machine.Hash().Hash
	return &pb.HashResponse{Header: s.newCurrentHeader(), Hash: uint32(hash ^ hash>>32)}, nil
}

// HashKV is never forwarded, because its purpose is to compare members.
func (s maintenanceService) HashKV(ctx context.Context, request *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	machine := s.reader.Machine()
	if machine == nil {
		return nil, apierror.ErrRedirect
	}
	hash, err := machine.Store().HashKVInto(&getCallMemory(ctx).scratch, request.Revision)
	if mvcc.IsLocalFailure(err) {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if err != nil {
		return nil, err
	}
	return &pb.HashKVResponse{
		Header: s.newHeader(hash.Revision), Hash: hash.Hash, HashRevision: hash.HashRevision, CompactRevision: hash.CompactRevision,
	}, nil
}

func (s maintenanceService) MoveLeader(ctx context.Context, request *pb.MoveLeaderRequest) (*pb.MoveLeaderResponse, error) {
	if err := s.admin.MoveLeader(ctx, request.TargetID); err != nil {
		return nil, err
	}
	return &pb.MoveLeaderResponse{Header: s.newCurrentHeader()}, nil
}
