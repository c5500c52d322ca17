package api

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// peerCheckTimeout bounds a peer's check of a caller, after which the member tries its own.
const peerCheckTimeout = 3 * time.Second

// memberPermission is what a call about this member requires.
type memberPermission struct {
	checkLocally permissionCheck
	// mayUseOutdatedState is set if the response has no more than /steadykv/status, so that it is available without a leader.
	mayUseOutdatedState bool
	// checkOnPeer makes a linearizable read that requires the same.
	checkOnPeer func(context.Context, *grpc.ClientConn) error
}

var (
	userPermission = memberPermission{acceptAnyUser, true, func(ctx context.Context, peer *grpc.ClientConn) error {
		_, err := pb.NewClusterClient(peer).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
		return err
	}}
	rootPermission = memberPermission{(*caller).checkRoot, false, func(ctx context.Context, peer *grpc.ClientConn) error {
		_, err := pb.NewAuthClient(peer).RoleList(ctx, &pb.AuthRoleListRequest{})
		return err
	}}
)

// serveMemberRead is serveLocalRead for a call that cannot be forwarded. A member that is too
// far behind to confirm a denial, as of a password that it has not applied, lets a peer decide.
func serveMemberRead[Request, Response any](ctx context.Context, a *authorizer, permission memberPermission, read handler[Request, Response], request *Request) (*Response, error) {
	// While its own state has auth disabled, a member shows its hashes to anybody. They name nothing.
	machine := a.backend.reader.Machine()
	needsCurrentState := !permission.mayUseOutdatedState && machine != nil && machine.Auth().IsEnabled()
	if a.needsPeerCheck(ctx, permission, needsCurrentState) {
		if err := a.checkOnPeer(ctx, permission); err == nil {
			return read(ctx, request)
		} else if code := status.Code(err); code == codes.Unauthenticated || code == codes.PermissionDenied {
			return nil, err
		}
	}
	if needsCurrentState {
		if _, err := a.waitForCurrentState(ctx); err != nil {
			return nil, err
		}
	}
	return serveLocalRead(ctx, a, permission.checkLocally, read, request)
}

func (a *authorizer) needsPeerCheck(ctx context.Context, permission memberPermission, needsCurrentState bool) bool {
	if decision, _ := a.member.GetDecision(); canServeLocally(decision.Mode) || a.backend.reader.Machine() == nil {
		return false
	}
	_, err := a.checkLocally(ctx, permission.checkLocally)
	return err != nil || needsCurrentState
}

func (a *authorizer) checkOnPeer(ctx context.Context, permission memberPermission) error {
	_, peer, err := a.forwarder.getPeer(false)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(a.backend.delegateCredentials(ctx), peerCheckTimeout)
	defer cancel()
	return permission.checkOnPeer(ctx, peer)
}
