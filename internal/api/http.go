package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// The paths of steadykv's own endpoints.
const (
	StatusPath                = "/steadykv/status"
	AcceptUnverifiedDisksPath = "/steadykv/accept-unverified-disks"
	FaultsPath                = "/debug/faults"
)

// The query parameters of AcceptUnverifiedDisksPath, which end the shortest log that may be elected.
const (
	MinLogTermParameter  = "min_log_term"
	MinLogIndexParameter = "min_log_index"
)

// UserHeader has a query-escaped user name that replaces that of basic authentication, which cannot contain a colon.
const UserHeader = "Steadykv-User"

var errNoCurrentLeader = status.Error(codes.Unavailable, "the member has no current leader; run `steadykv status`")

// Faults is the body of PUT /debug/faults. It replaces all injected faults.
type Faults struct {
	Disk vfs.DiskFault       `json:"disk"`
	Link transport.LinkFault `json:"link"`
}

// registerMemberEndpoints adds the endpoints of the client URLs that a proxy does not have.
func (s *Server) registerMemberEndpoints(mux *http.ServeMux, options Options) {
	mux.HandleFunc("GET /version", func(writer http.ResponseWriter, _ *http.Request) {
		serving.WriteVersion(writer, new(s.admin.Status().ClusterVersion))
	})
	mux.HandleFunc("GET "+StatusPath, func(writer http.ResponseWriter, _ *http.Request) {
		serving.WriteJSON(writer, http.StatusOK, s.admin.Status())
	})
	mux.HandleFunc("POST "+AcceptUnverifiedDisksPath, s.handleAcceptUnverifiedDisks)
	mux.HandleFunc("POST "+DiskCopiesPath, s.handleDiskCopies)
	mux.HandleFunc("POST "+PlacementPath, s.handlePlacement)
	mux.HandleFunc("GET "+LimitsPath, s.handleListLimits)
	mux.HandleFunc("POST "+LimitsPath, s.handleChangeLimit)
	mux.HandleFunc("GET "+UsagePath, s.handleUsage)
	mux.HandleFunc("GET "+TopPath, s.handleTop)
	if s.config.EnablePprof {
		s.registerTimeline(mux)
	}
	if options.FaultyDisk != nil {
		mux.HandleFunc("PUT "+FaultsPath, func(writer http.ResponseWriter, request *http.Request) {
			s.handleFaults(writer, request, options.FaultyDisk)
		})
	}
}

func (s *Server) handleFaults(writer http.ResponseWriter, request *http.Request, disk *vfs.Faulty) {
	var faults Faults
	decoder := json.NewDecoder(request.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&faults); err != nil {
		http.Error(writer, "invalid faults: "+err.Error(), http.StatusBadRequest)
		return
	}
	s.logger.Warn("injecting faults", "faults", faults)
	disk.Set(faults.Disk)
	s.member.SetLinkFault(faults.Link)
	serving.WriteJSON(writer, http.StatusOK, faults)
}

func writeStatusError(writer http.ResponseWriter, err error) {
	http.Error(writer, status.Convert(err).Message(), runtime.HTTPStatusFromCode(status.Code(err)))
}

// newOperatorContext has the token and the certificate of request as those of a call.
func newOperatorContext(request *http.Request) context.Context {
	return grpcserver.WithMetadata(request.Context(), grpcserver.NewMetadata(
		rpctypes.TokenFieldNameSwagger, request.Header.Get("Authorization"),
		gateway.CommonNameKey, serving.GetHTTPConnection(request).GetCommonName(),
	))
}

func getBasicCredentials(request *http.Request) (name, password string, hasPassword bool) {
	name, password, hasPassword = request.BasicAuth()
	if escapedName := request.Header.Get(UserHeader); escapedName != "" {
		name, _ = url.QueryUnescape(escapedName) // An invalid name becomes "", which no user has.
	}
	return name, password, hasPassword
}

// getOperatorName returns the user of a request that admitOperator has admitted, or "" without auth.
func (s *Server) getOperatorName(request *http.Request) string {
	if name, _, hasPassword := getBasicCredentials(request); hasPassword && s.isAuthEnabled() {
		return name
	}
	return s.getUser(newOperatorContext(request))
}

// admitOperator reports whether request has the root role in the auth state that getState returns. Otherwise it has written the error.
func (s *Server) admitOperator(writer http.ResponseWriter, request *http.Request, getState func(context.Context) (*auth.State, error)) bool {
	if s.reader.Machine() == nil {
		http.Error(writer, "the member is still "+s.admin.Status().Phase, http.StatusServiceUnavailable)
		return false
	}
	current, err := getState(request.Context())
	if err == nil {
		err = s.authorizeRoot(newOperatorContext(request), request, current)
	}
	if err != nil {
		writeStatusError(writer, err)
	}
	return err == nil
}

// admitCurrentOperator is admitOperator after a linearizable read, for a command that reads or changes the replicated state.
func (s *Server) admitCurrentOperator(writer http.ResponseWriter, request *http.Request) bool {
	return s.admitOperator(writer, request, func(ctx context.Context) (*auth.State, error) {
		if s.reader.WaitLinearizable(ctx) != nil {
			return nil, errNoCurrentLeader
		}
		return s.authorizer.loadState(), nil
	})
}

// handleAcceptUnverifiedDisks must work without a leader, so it alone trusts this member's log. It reveals nothing, and
// Admin.AcceptUnverifiedDisks fails if a longer log has other credentials.
func (s *Server) handleAcceptUnverifiedDisks(writer http.ResponseWriter, request *http.Request) {
	if !s.admitOperator(writer, request, func(context.Context) (*auth.State, error) { return s.admin.GetLoggedAuth(), nil }) {
		return
	}
	query := request.URL.Query()
	term, termErr := strconv.ParseUint(cmp.Or(query.Get(MinLogTermParameter), "0"), 10, 63)
	index, indexErr := strconv.ParseUint(cmp.Or(query.Get(MinLogIndexParameter), "0"), 10, 63)
	if err := cmp.Or(termErr, indexErr); err != nil {
		http.Error(writer, "invalid "+MinLogTermParameter+" or "+MinLogIndexParameter+": "+err.Error(), http.StatusBadRequest)
		return
	}
	if err := s.admin.AcceptUnverifiedDisks(raft.LogEnd{Index: index, Term: term}); err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
		return
	}
	s.logger.Warn("an operator accepted unverified disks", "user", s.getOperatorName(request), "address", request.RemoteAddr)
	serving.WriteJSON(writer, http.StatusOK, s.admin.Status())
}

// authorizeRoot passes if auth is disabled in current or the caller has the root role. No token can be issued
// without a leader, so the request may carry a password as basic authentication.
func (s *Server) authorizeRoot(ctx context.Context, request *http.Request, current *auth.State) error {
	name, password, hasPassword := getBasicCredentials(request)
	switch {
	case current == nil:
		return apierror.ErrRedirect
	case !current.IsEnabled():
		return nil
	case !hasPassword:
		identity, err := s.authorizer.identify(ctx, current)
		if err == nil {
			_, err = s.authorizer.checkIdentity(current, identity, (*caller).checkRoot)
		}
		return err
	}
	user := current.GetUser(name)
	login := auth.Login{User: user, Password: password, Priority: auth.PriorityNew, Source: parseSource(request.RemoteAddr)}
	if !s.authorizer.passwords.AcceptRemembered(&login) {
		if err := s.authorizer.passwords.Verify(ctx, login); err != nil {
			return err
		}
	}
	return requirePermission(user.IsRoot())
}
