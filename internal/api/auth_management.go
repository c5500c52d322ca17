package api

import (
	"context"
	"encoding/base64"
	"errors"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/state"
)

// authService is etcd's Auth service.
type authService struct {
	pb.UnimplementedAuthServer
	*authorizer
}

// applyChange proposes change for a caller with the root role.
func (s authService) applyChange(ctx context.Context, change auth.Change) (*pb.ResponseHeader, error) {
	return serveWrite(ctx, s.authorizer, (*caller).checkRoot, func(ctx context.Context, change *auth.Change) (*pb.ResponseHeader, error) {
		result, err := s.backend.proposeWithClientID(ctx, state.NewAuthCommand(*change))
		return s.backend.newHeader(result.Revision), err
	}, &change)
}

// readState returns the linearizable auth state, or nil if it is unavailable.
// The error is then the cause, and otherwise the result of check.
func (s authService) readState(ctx context.Context, check permissionCheck) (*auth.State, error) {
	if err := s.backend.reader.WaitLinearizable(ctx); err != nil {
		return nil, err
	}
	current := s.loadState()
	_, err := s.checkLocally(ctx, check)
	return current, err
}

// hashPassword returns the hash to store. A request may carry the base64 of a
// bcrypt hash instead of a password. Only the root role can make it run bcrypt.
func (s authService) hashPassword(ctx context.Context, password, hashedPassword string) ([]byte, error) {
	if _, err := s.authorize(ctx, (*caller).checkRoot); err != nil {
		return nil, err
	}
	if password != "" {
		return s.passwords.Hash(ctx, password)
	}
	hash, err := base64.StdEncoding.DecodeString(hashedPassword)
	if err != nil {
		return nil, rpctypes.ErrGRPCInvalidAuthMgmt
	}
	return hash, nil
}

func (s authService) AuthStatus(ctx context.Context, _ *pb.AuthStatusRequest) (*pb.AuthStatusResponse, error) {
	// As in etcd, the call needs no credentials, but an invalid token is an error.
	current, err := s.readState(ctx, acceptAnyUser)
	if current == nil || errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		return nil, err
	}
	return &pb.AuthStatusResponse{Header: s.backend.newCurrentHeader(), Enabled: current.IsEnabled(), AuthRevision: current.Revision()}, nil
}

func (s authService) AuthEnable(ctx context.Context, _ *pb.AuthEnableRequest) (*pb.AuthEnableResponse, error) {
	header, err := s.applyChange(ctx, auth.Change{Kind: auth.Enable})
	if err == nil {
		err = s.waitForDisabledAuthToExpire(ctx)
	}
	return &pb.AuthEnableResponse{Header: header}, err
}

func (s authService) AuthDisable(ctx context.Context, _ *pb.AuthDisableRequest) (*pb.AuthDisableResponse, error) {
	header, err := s.applyChange(ctx, auth.Change{Kind: auth.Disable})
	return &pb.AuthDisableResponse{Header: header}, err
}

func (s authService) UserAdd(ctx context.Context, request *pb.AuthUserAddRequest) (*pb.AuthUserAddResponse, error) {
	hash, err := s.hashPassword(ctx, request.Password, request.HashedPassword)
	if err != nil {
		return nil, err
	}
	header, err := s.applyChange(ctx, auth.Change{Kind: auth.AddUser, User: request.Name, Secret: hash, NoPassword: request.Options.GetNoPassword()})
	return &pb.AuthUserAddResponse{Header: header}, err
}

func (s authService) UserChangePassword(ctx context.Context, request *pb.AuthUserChangePasswordRequest) (*pb.AuthUserChangePasswordResponse, error) {
	hash, err := s.hashPassword(ctx, request.Password, request.HashedPassword)
	if err != nil {
		return nil, err
	}
	header, err := s.applyChange(ctx, auth.Change{Kind: auth.ChangePassword, User: request.Name, Secret: hash})
	return &pb.AuthUserChangePasswordResponse{Header: header}, err
}

func (s authService) UserDelete(ctx context.Context, request *pb.AuthUserDeleteRequest) (*pb.AuthUserDeleteResponse, error) {
	header, err := s.applyChange(ctx, auth.Change{Kind: auth.DeleteUser, User: request.Name})
	return &pb.AuthUserDeleteResponse{Header: header}, err
}

func (s authService) UserGrantRole(ctx context.Context, request *pb.AuthUserGrantRoleRequest) (*pb.AuthUserGrantRoleResponse, error) {
	header, err := s.applyChange(ctx, auth.Change{Kind: auth.GrantRole, User: request.User, Role: request.Role})
	return &pb.AuthUserGrantRoleResponse{Header: header}, err
}

func (s authService) UserRevokeRole(ctx context.Context, request *pb.AuthUserRevokeRoleRequest) (*pb.AuthUserRevokeRoleResponse, error) {
	header, err := s.applyChange(ctx, auth.Change{Kind: auth.RevokeRole, User: request.Name, Role: request.Role})
	return &pb.AuthUserRevokeRoleResponse{Header: header}, err
}

func (s authService) UserGet(ctx context.Context, request *pb.AuthUserGetRequest) (*pb.AuthUserGetResponse, error) {
	current, err := s.readState(ctx, func(c *caller) error { return requirePermission(c.user.IsRoot() || c.user.Name == request.Name) })
	if err != nil {
		return nil, err
	}
	user := current.GetUser(request.Name)
	if user == nil {
		return nil, rpctypes.ErrGRPCUserNotFound
	}
	return &pb.AuthUserGetResponse{Header: s.backend.newCurrentHeader(), Roles: user.Roles}, nil
}

func (s authService) UserList(ctx context.Context, _ *pb.AuthUserListRequest) (*pb.AuthUserListResponse, error) {
	current, err := s.readState(ctx, (*caller).checkRoot)
	if err != nil {
		return nil, err
	}
	return &pb.AuthUserListResponse{Header: s.backend.newCurrentHeader(), Users: current.ListUsers()}, nil
}

func (s authService) RoleAdd(ctx context.Context, request *pb.AuthRoleAddRequest) (*pb.AuthRoleAddResponse, error) {
	header, err := s.applyChange(ctx, auth.Change{Kind: auth.AddRole, Role: request.Name})
	return &pb.AuthRoleAddResponse{Header: header}, err
}

func (s authService) RoleDelete(ctx context.Context, request *pb.AuthRoleDeleteRequest) (*pb.AuthRoleDeleteResponse, error) {
	header, err := s.applyChange(ctx, auth.Change{Kind: auth.DeleteRole, Role: request.Role})
	return &pb.AuthRoleDeleteResponse{Header: header}, err
}

func (s authService) RoleGrantPermission(ctx context.Context, request *pb.AuthRoleGrantPermissionRequest) (*pb.AuthRoleGrantPermissionResponse, error) {
	if request.Perm == nil {
		return nil, rpctypes.ErrGRPCPermissionNotGiven
	}
	permission := auth.Permission{Type: request.Perm.PermType, Range: keyrange.Range{Key: request.Perm.Key, End: request.Perm.RangeEnd}}
	header, err := s.applyChange(ctx, auth.Change{Kind: auth.GrantPermission, Role: request.Name, Permission: permission})
	return &pb.AuthRoleGrantPermissionResponse{Header: header}, err
}

func (s authService) RoleRevokePermission(ctx context.Context, request *pb.AuthRoleRevokePermissionRequest) (*pb.AuthRoleRevokePermissionResponse, error) {
	permission := auth.Permission{Range: keyrange.Range{Key: request.Key, End: request.RangeEnd}}
	header, err := s.applyChange(ctx, auth.Change{Kind: auth.RevokePermission, Role: request.Role, Permission: permission})
	return &pb.AuthRoleRevokePermissionResponse{Header: header}, err
}

func (s authService) RoleGet(ctx context.Context, request *pb.AuthRoleGetRequest) (*pb.AuthRoleGetResponse, error) {
	current, err := s.readState(ctx, func(c *caller) error { return requirePermission(c.user.IsRoot() || c.user.HasRole(request.Role)) })
	if err != nil {
		return nil, err
	}
	role := current.GetRole(request.Role)
	if role == nil {
		return nil, rpctypes.ErrGRPCRoleNotFound
	}
	response := &pb.AuthRoleGetResponse{Header: s.backend.newCurrentHeader()}
	if role.Name == auth.Root {
		response.Perm = []*authpb.Permission{{PermType: authpb.Permission_READWRITE, RangeEnd: []byte{0}}}
		return response, nil
	}
	for _, permission := range role.Permissions {
		response.Perm = append(response.Perm, &authpb.Permission{PermType: permission.Type, Key: permission.Key, RangeEnd: permission.End})
	}
	return response, nil
}

func (s authService) RoleList(ctx context.Context, _ *pb.AuthRoleListRequest) (*pb.AuthRoleListResponse, error) {
	current, err := s.readState(ctx, (*caller).checkRoot)
	if err != nil {
		return nil, err
	}
	return &pb.AuthRoleListResponse{Header: s.backend.newCurrentHeader(), Roles: current.ListRoles()}, nil
}
