package api

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/member"
)

// authorizer authenticates calls and checks their permissions. The member's
// auth state can lag behind the cluster's, so:
//
//   - a denial is final only after a linearizable check,
//   - a write carries a state.Guard, which the state machine checks again, and
//   - a read is checked again after it ran, against state at least as new.
type authorizer struct {
	backend *backend
	// member supplies the serving mode and the peers that share tokens.
	member    *member.Member
	forwarder *forwarder
	tokens    *auth.Tokens
	passwords *auth.Passwords
	// queuedLoginCount counts the calls in verifyPassword.
	queuedLoginCount atomic.Int64
	imports          tokenImports
	proofKeyFetch    firstProofKeyFetch
	// hasLoadedTokenFile is set once loadTokenFile has returned.
	hasLoadedTokenFile atomic.Bool
	// authConfirmedAt, unless nil, is a time before which no auth change was committed that the member lacks.
	authConfirmedAt atomic.Pointer[time.Time]
}

func newAuthorizer(source *backend, local *member.Member, peers *forwarder) (*authorizer, error) {
	tokens, err := auth.NewTokens(source.config.AuthToken, source.config.AuthTokenTTL)
	return &authorizer{
		backend: source, member: local, forwarder: peers, tokens: tokens, passwords: auth.NewPasswords(source.config.BcryptCost),
		imports: tokenImports{roundRequests: make(chan struct{}, 1)}, proofKeyFetch: newFirstProofKeyFetch(),
	}, err
}

// protectServices returns services that check permissions before they call those of inner.
func (a *authorizer) protectServices(inner services) services {
	return services{
		kv:          protectedKV{authorizer: a, inner: inner.kv},
		lease:       protectedLease{authorizer: a, inner: inner.lease},
		cluster:     protectedCluster{authorizer: a, inner: inner.cluster},
		maintenance: protectedMaintenance{authorizer: a, inner: inner.maintenance},
		auth:        authService{authorizer: a},
		sessions:    describeSessionService(a),
	}
}

func (a *authorizer) loadState() *auth.State { return a.backend.reader.Machine().Auth() }

// identify verifies the token of the call, or else takes the common name of its certificate.
func (a *authorizer) identify(ctx context.Context, current *auth.State) (auth.Identity, error) {
	switch presented := a.backend.getCredentials(ctx); {
	case presented.Token != "":
		return a.verifyToken(ctx, current, presented)
	case presented.CommonName == "":
		return auth.Identity{}, rpctypes.ErrGRPCUserEmpty
	case current.GetUser(presented.CommonName) == nil:
		return auth.Identity{}, rpctypes.ErrGRPCPermissionDenied
	default:
		return auth.NewCertificateIdentity(presented.CommonName), nil
	}
}

// checkLocally runs check against the member's current auth state. The caller
// that it returns is nil while auth is disabled.
func (a *authorizer) checkLocally(ctx context.Context, check permissionCheck) (*caller, error) {
	machine := a.backend.reader.Machine()
	if machine == nil {
		return nil, apierror.ErrRedirect
	}
	current := machine.Auth()
	if !current.IsEnabled() {
		return nil, nil
	}
	identity, err := a.identify(ctx, current)
	if err != nil {
		return nil, err
	}
	return a.checkIdentity(current, identity, check)
}

func (a *authorizer) checkIdentity(current *auth.State, identity auth.Identity, check permissionCheck) (*caller, error) {
	user, err := current.FindUser(identity)
	if err != nil {
		return nil, err
	}
	checked := &caller{machine: a.backend.reader.Machine(), state: current, user: user}
	return checked, check(checked)
}

// checkLinearizably runs check against every auth change that completed before the call.
func (a *authorizer) checkLinearizably(ctx context.Context, check permissionCheck) (*caller, error) {
	if err := a.backend.reader.WaitLinearizable(ctx); err != nil {
		return nil, err
	}
	if err := a.waitForTokenImport(ctx); err != nil {
		return nil, err
	}
	return a.checkLocally(ctx, check)
}

// authorize is checkLocally, with a denial confirmed by checkLinearizably.
func (a *authorizer) authorize(ctx context.Context, check permissionCheck) (*caller, error) {
	if checked, err := a.checkLocally(ctx, check); err == nil {
		return checked, nil
	}
	return a.checkLinearizably(ctx, check)
}

// handler is a unary method of a service.
type handler[Request, Response any] func(context.Context, *Request) (*Response, error)

// serveRead calls read if check passes before it, and returns its response if check passes after it.
func serveRead[Request, Response any](ctx context.Context, a *authorizer, check permissionCheck, read handler[Request, Response], request *Request) (*Response, error) {
	checked, err := a.authorize(ctx, check)
	if err != nil {
		return nil, err
	}
	response, err := read(ctx, request)
	if err == nil && (checked == nil || checked.state != a.loadState()) {
		_, err = a.checkLocally(ctx, check)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// serveCheckedResponse calls read for any user, and returns its response if that passes check.
func serveCheckedResponse[Request, Response any](ctx context.Context, a *authorizer, check func(*caller, *Response) error, read handler[Request, Response], request *Request) (*Response, error) {
	if _, err := a.authorize(ctx, acceptAnyUser); err != nil {
		return nil, err
	}
	response, err := read(ctx, request)
	if err == nil {
		_, err = a.checkLocally(ctx, func(c *caller) error { return check(c, response) })
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// serveWrite calls write, which proposes a command, if check passes. It checks
// and calls again while the state machine rejects the command's guard.
func serveWrite[Request, Response any](ctx context.Context, a *authorizer, check permissionCheck, write handler[Request, Response], request *Request) (*Response, error) {
	for {
		checked, err := a.authorize(ctx, check)
		if err != nil {
			return nil, err
		}
		writeContext := ctx
		if checked != nil {
			writeContext = context.WithValue(ctx, callerKey{}, checked)
		}
		if response, err := write(writeContext, request); !errors.Is(err, rpctypes.ErrGRPCAuthOldRevision) {
			return response, err
		}
	}
}

// serveAdministration calls administer for a caller with the root role. The
// check is linearizable, because the effect does not pass through a guard.
func serveAdministration[Request, Response any](ctx context.Context, a *authorizer, administer handler[Request, Response], request *Request) (*Response, error) {
	if _, err := a.checkLinearizably(ctx, (*caller).checkRoot); err != nil {
		return nil, err
	}
	return administer(ctx, request)
}

// callerKey is the context key of the *caller that serveWrite checked.
type callerKey struct{}

// getGuard returns the guard of the check that the call of ctx passed, if any.
func getGuard(ctx context.Context) (state.Guard, bool) {
	checked, isChecked := ctx.Value(callerKey{}).(*caller)
	if !isChecked {
		return state.Guard{}, false
	}
	return state.Guard{User: checked.user.Name, AuthRevision: checked.state.Revision(), LeaseIDs: checked.leaseIDs}, true
}
