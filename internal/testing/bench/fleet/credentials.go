package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localca"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

const (
	authorityCertificateFile = "ca.crt"
	authorityKeyFile         = "ca.key"
	agentRole                = "agent"
	rootRole                 = "root"
)

// CreateAuthority writes a new certificate authority to directory. Members and
// agents issue their own certificates from it.
func CreateAuthority(directory string) error {
	authority, err := localca.NewAuthority()
	if err := errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	certificatePath, keyPath := filepath.Join(directory, authorityCertificateFile), filepath.Join(directory, authorityKeyFile)
	for _, path := range []string{certificatePath, keyPath} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("create %s: %w", path, os.ErrExist)
		}
	}
	return authority.WriteFiles(certificatePath, keyPath)
}

// ReadAuthority reads what CreateAuthority wrote.
func ReadAuthority(directory string) (*localca.Identity, error) {
	authority, err := localca.ReadFiles(filepath.Join(directory, authorityCertificateFile), filepath.Join(directory, authorityKeyFile))
	if err != nil {
		return nil, fmt.Errorf("read the certificate authority: %w", err)
	}
	return authority, nil
}

func formatCredentials(agentIndex int) (user, password string) {
	return fmt.Sprintf("agent-%d", agentIndex), fmt.Sprintf("password-of-agent-%d", agentIndex)
}

// changeAuth retries request, and accepts that its user or role exists already.
func changeAuth[Response any](ctx context.Context, request func(context.Context) (Response, error)) error {
	_, err := load.Retry(ctx, request)
	if errors.Is(err, rpctypes.ErrUserAlreadyExist) || errors.Is(err, rpctypes.ErrRoleAlreadyExist) {
		return nil
	}
	return err
}

func addUser(ctx context.Context, client clientv3.Auth, user, password, role string) error {
	if err := changeAuth(ctx, func(ctx context.Context) (*clientv3.AuthUserAddResponse, error) {
		return client.UserAddWithOptions(ctx, user, password, &clientv3.UserAddOptions{NoPassword: password == ""})
	}); err != nil {
		return fmt.Errorf("add user %q: %w", user, err)
	}
	return changeAuth(ctx, func(ctx context.Context) (*clientv3.AuthUserGrantRoleResponse, error) {
		return client.UserGrantRole(ctx, user, role)
	})
}

// enableAuth creates the agents' role, and a root user that only its certificate identifies.
func enableAuth(ctx context.Context, client clientv3.Auth, prefix string) error {
	for _, role := range []string{rootRole, agentRole} {
		if err := changeAuth(ctx, func(ctx context.Context) (*clientv3.AuthRoleAddResponse, error) { return client.RoleAdd(ctx, role) }); err != nil {
			return err
		}
	}
	if err := changeAuth(ctx, func(ctx context.Context) (*clientv3.AuthRoleGrantPermissionResponse, error) {
		return client.RoleGrantPermission(ctx, agentRole, prefix, clientv3.GetPrefixRangeEnd(prefix), clientv3.PermissionType(clientv3.PermReadWrite))
	}); err != nil {
		return err
	}
	if err := addUser(ctx, client, testbed.RootUser, "", rootRole); err != nil {
		return err
	}
	return changeAuth(ctx, client.AuthEnable)
}
