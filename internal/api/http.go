package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"slices"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"steadykv/internal/auth"
	"steadykv/internal/gateway"
	"steadykv/internal/grpcserver"
	"steadykv/internal/transport"
	"steadykv/internal/version"
	"steadykv/internal/vfs"
)

// The paths of steadykv's own endpoints.
const (
	StatusPath                = "/steadykv/status"
	AcceptUnverifiedDisksPath = "/steadykv/accept-unverified-disks"
	FaultsPath                = "/debug/faults"
)

// jsonExpansionFactor bounds the size of a JSON request relative to its protobuf form.
const jsonExpansionFactor = 4

// Faults is the body of PUT /debug/faults. It replaces all injected faults.
type Faults struct {
	Disk vfs.DiskFault       `json:"disk"`
	Link transport.LinkFault `json:"link"`
}

// httpConnectionKey is the context key of an HTTP request's *connection.
type httpConnectionKey struct{}

func getHTTPConnection(request *http.Request) *connection {
	return request.Context().Value(httpConnectionKey{}).(*connection)
}

// newMonitoringHandler returns the endpoints of --listen-metrics-urls.
func (s *Server) newMonitoringHandler(options Options) *http.ServeMux {
	mux := http.NewServeMux()
	s.registerProbes(mux)
	mux.Handle("GET /metrics", promhttp.HandlerFor(options.Registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}))
	return mux
}

// newClientHandler returns the endpoints of the client URLs.
func (s *Server) newClientHandler(options Options) http.Handler {
	mux := s.newMonitoringHandler(options)
	mux.HandleFunc("GET /version", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, struct {
			Server  string `json:"etcdserver"`
			Cluster string `json:"etcdcluster"`
			Storage string `json:"storage"`
			Release string `json:"steadykv"`
			// ClusterVersion is a string like the others, because clients decode the object as a map of strings.
			ClusterVersion version.Cluster `json:"steadykv_cluster,string"`
		}{EtcdVersion, etcdClusterVersion, etcdClusterVersion, version.Release, s.member.Status().ClusterVersion})
	})
	mux.HandleFunc("GET "+StatusPath, func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, s.member.Status())
	})
	mux.HandleFunc("POST "+AcceptUnverifiedDisksPath, s.handleAcceptUnverifiedDisks)
	if s.config.EnableGateway {
		for _, prefix := range []string{"/v3/", "/v3beta/", "/v3alpha/"} {
			mux.HandleFunc(prefix, s.serveGateway)
		}
	}
	if options.FaultyDisk != nil {
		mux.HandleFunc("PUT "+FaultsPath, func(writer http.ResponseWriter, request *http.Request) {
			s.handleFaults(writer, request, options.FaultyDisk)
		})
	}
	if s.config.EnablePprof {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return s.restrictAccess(http.MaxBytesHandler(mux, int64(s.getMaxBodyBytes())))
}

func (s *Server) serveGateway(writer http.ResponseWriter, request *http.Request) {
	conn := getHTTPConnection(request)
	conn.RecordGatewayCall(time.Now())
	s.gateway.ServeRequest(writer, request, gateway.Caller{Account: &conn.account, CommonName: conn.GetCommonName()})
}

// getMaxBodyBytes returns the limit of an HTTP request's body.
func (s *Server) getMaxBodyBytes() int {
	return jsonExpansionFactor * (s.config.MaxRequestBytes + messageOverheadBytes)
}

// routeCalls serves the gRPC calls of an HTTP/2 connection, and passes other requests to next.
func (s *Server) routeCalls(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !grpcserver.IsCall(request) {
			next.ServeHTTP(writer, request)
			return
		}
		s.httpCallServer.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), connectionKey{}, getHTTPConnection(request))))
	}
}

// restrictAccess applies --host-whitelist and --cors. A browser's request from
// another origin is refused unless --cors names it, since a simple POST needs no preflight.
func (s *Server) restrictAccess(next http.Handler) http.HandlerFunc {
	isListed := func(list []string, item string) bool {
		return slices.Contains(list, "*") || slices.Contains(list, item)
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		hostname := (&url.URL{Host: request.Host}).Hostname()
		isLoopback := net.ParseIP(hostname).IsLoopback()
		if allowed := s.config.AllowedHosts; len(allowed) > 0 && !getHTTPConnection(request).UsesTLS() && !isLoopback && !isListed(allowed, hostname) {
			http.Error(writer, fmt.Sprintf("host %q is not in --host-whitelist", hostname), http.StatusMisdirectedRequest)
			return
		}
		if origin := request.Header.Get("Origin"); origin != "" {
			if !isListed(s.config.CORSOrigins, origin) {
				http.Error(writer, fmt.Sprintf("origin %q is not in --cors", origin), http.StatusForbidden)
				return
			}
			writer.Header().Set("Access-Control-Allow-Origin", origin)
			writer.Header().Set("Access-Control-Allow-Methods", "GET, POST, OPTIONS")
			writer.Header().Set("Access-Control-Allow-Headers", "accept, content-type, authorization")
			writer.Header().Set("Vary", "Origin")
			if request.Method == http.MethodOptions {
				return
			}
		}
		next.ServeHTTP(writer, request)
	}
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(body)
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
	writeJSON(writer, http.StatusOK, faults)
}

func (s *Server) handleAcceptUnverifiedDisks(writer http.ResponseWriter, request *http.Request) {
	if s.member.Machine() == nil {
		http.Error(writer, "the member is still "+s.member.Status().Phase, http.StatusServiceUnavailable)
		return
	}
	ctx := grpcserver.WithMetadata(request.Context(), grpcserver.NewMetadata(
		rpctypes.TokenFieldNameSwagger, request.Header.Get("Authorization"),
		gateway.CommonNameKey, getHTTPConnection(request).GetCommonName(),
	))
	if err := s.authorizeRoot(ctx, request); err != nil {
		http.Error(writer, status.Convert(err).Message(), runtime.HTTPStatusFromCode(status.Code(err)))
		return
	}
	s.logger.Warn("an operator accepted unverified disks", "address", request.RemoteAddr)
	s.member.AcceptUnverifiedDisks()
	writeJSON(writer, http.StatusOK, s.member.Status())
}

// authorizeRoot passes if auth is disabled or the caller has the root role,
// according to this member's own state, because there may be no leader. No token
// can be issued then, so the request may carry a password as basic authentication.
func (s *Server) authorizeRoot(ctx context.Context, request *http.Request) error {
	name, password, hasPassword := request.BasicAuth()
	current := s.member.Machine().Auth()
	if !hasPassword || !current.IsEnabled() {
		_, err := s.authorizer.checkLocally(ctx, (*caller).checkRoot)
		return err
	}
	user := current.GetUser(name)
	if err := s.authorizer.passwords.Verify(ctx, user, password, auth.PriorityNew); err != nil {
		return err
	}
	return requirePermission(user.IsRoot())
}
