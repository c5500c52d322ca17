package api

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// The protected services name the permission that each call needs. They do not
// embed the inner service, so a call that is missing here is Unimplemented.

type protectedKV struct {
	pb.UnimplementedKVServer
	*authorizer
	inner pb.KVServer
}

func (p protectedKV) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	check := func(c *caller) error { return c.checkRead(request.Key, request.RangeEnd) }
	return serveRead(ctx, p.authorizer, check, p.inner.Range, request)
}

func (p protectedKV) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	check := func(c *caller) error { return c.checkRead(request.Key, request.RangeEnd) }
	protected, err := protectResponses(p.authorizer, check, stream)
	if err != nil {
		return err
	}
	return p.inner.RangeStream(request, protected)
}

func (p protectedKV) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	check := func(c *caller) error { return c.checkPut(request) }
	return serveWrite(ctx, p.authorizer, check, p.inner.Put, request)
}

func (p protectedKV) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	check := func(c *caller) error { return c.checkDeleteRange(request) }
	return serveWrite(ctx, p.authorizer, check, p.inner.DeleteRange, request)
}

func (p protectedKV) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	check := func(c *caller) error { return c.checkTxn(request) }
	if mvcc.IsReadOnly(request) {
		return serveRead(ctx, p.authorizer, check, p.inner.Txn, request)
	}
	return serveWrite(ctx, p.authorizer, check, p.inner.Txn, request)
}

func (p protectedKV) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	return serveAdministration(ctx, p.authorizer, p.inner.Compact, request)
}

type protectedLease struct {
	pb.UnimplementedLeaseServer
	*authorizer
	inner pb.LeaseServer
}

func (p protectedLease) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return serveWrite(ctx, p.authorizer, acceptAnyUser, p.inner.LeaseGrant, request)
}

func (p protectedLease) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	check := func(c *caller) error { return c.checkLeaseWrite(request.ID) }
	return serveWrite(ctx, p.authorizer, check, p.inner.LeaseRevoke, request)
}

func (p protectedLease) LeaseTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	return serveCheckedResponse(ctx, p.authorizer, (*caller).checkLeaseKeys, p.inner.LeaseTimeToLive, request)
}

func (p protectedLease) LeaseLeases(ctx context.Context, request *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	return serveCheckedResponse(ctx, p.authorizer, (*caller).checkLeaseList, p.inner.LeaseLeases, request)
}

type protectedCluster struct {
	pb.UnimplementedClusterServer
	*authorizer
	inner pb.ClusterServer
}

func (p protectedCluster) MemberAdd(ctx context.Context, request *pb.MemberAddRequest) (*pb.MemberAddResponse, error) {
	return serveAdministration(ctx, p.authorizer, p.inner.MemberAdd, request)
}

func (p protectedCluster) MemberRemove(ctx context.Context, request *pb.MemberRemoveRequest) (*pb.MemberRemoveResponse, error) {
	return serveAdministration(ctx, p.authorizer, p.inner.MemberRemove, request)
}

func (p protectedCluster) MemberUpdate(ctx context.Context, request *pb.MemberUpdateRequest) (*pb.MemberUpdateResponse, error) {
	return serveAdministration(ctx, p.authorizer, p.inner.MemberUpdate, request)
}

func (p protectedCluster) MemberPromote(ctx context.Context, request *pb.MemberPromoteRequest) (*pb.MemberPromoteResponse, error) {
	return serveAdministration(ctx, p.authorizer, p.inner.MemberPromote, request)
}

func (p protectedCluster) MemberList(ctx context.Context, request *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return serveLocalRead(ctx, p.authorizer, acceptAnyUser, p.inner.MemberList, request)
}

type protectedMaintenance struct {
	pb.UnimplementedMaintenanceServer
	*authorizer
	inner pb.MaintenanceServer
}

// Status answers without a leader, unless the member has no auth state or that state denies the call.
func (p protectedMaintenance) Status(ctx context.Context, request *pb.StatusRequest) (*pb.StatusResponse, error) {
	response, err := serveMemberRead(ctx, p.authorizer, userPermission, p.inner.Status, request)
	if errors.Is(err, apierror.ErrRedirect) {
		return nil, errAuthStateUnknown
	}
	return response, err
}

func (p protectedMaintenance) Alarm(ctx context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if request.Action == pb.AlarmRequest_GET {
		return serveRead(ctx, p.authorizer, acceptAnyUser, p.inner.Alarm, request)
	}
	return serveAdministration(ctx, p.authorizer, p.inner.Alarm, request)
}

func (p protectedMaintenance) Defragment(ctx context.Context, request *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	return serveMemberRead(ctx, p.authorizer, rootPermission, p.inner.Defragment, request)
}

func (p protectedMaintenance) Hash(ctx context.Context, request *pb.HashRequest) (*pb.HashResponse, error) {
	return serveMemberRead(ctx, p.authorizer, rootPermission, p.inner.Hash, request)
}

func (p protectedMaintenance) HashKV(ctx context.Context, request *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	return serveMemberRead(ctx, p.authorizer, rootPermission, p.inner.HashKV, request)
}

func (p protectedMaintenance) MoveLeader(ctx context.Context, request *pb.MoveLeaderRequest) (*pb.MoveLeaderResponse, error) {
	return serveAdministration(ctx, p.authorizer, p.inner.MoveLeader, request)
}

func (p protectedMaintenance) Downgrade(ctx context.Context, request *pb.DowngradeRequest) (*pb.DowngradeResponse, error) {
	return serveAdministration(ctx, p.authorizer, p.inner.Downgrade, request)
}

func (p protectedMaintenance) Snapshot(request *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	protected, err := protectResponses(p.authorizer, (*caller).checkRoot, stream)
	if err != nil {
		return err
	}
	return p.inner.Snapshot(request, protected)
}
