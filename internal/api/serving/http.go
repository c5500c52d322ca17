package serving

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/rpc/frontend"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

const (
	maxHeaderListBytes = 64 << 10
	// jsonExpansionFactor bounds the size of a JSON request relative to its protobuf form.
	jsonExpansionFactor = 4
)

// HTTPConfig holds the parameters of StartHTTP.
type HTTPConfig struct {
	Settings *config.Config
	Logger   *slog.Logger
	Frontend *frontend.Frontend
	Registry *prometheus.Registry
	Gateway  *gateway.Gateway
	// CallServer serves the HTTP/2 connections that may carry both gRPC calls and other requests. Frontend.Close stops it.
	CallServer *grpcserver.Server
	// NewContext adds the values that CallServer's handlers need to the context of a connection.
	NewContext func(context.Context, *frontend.Connection) (context.Context, *Connection)
	// RegisterProbes adds endpoints to all URLs, and RegisterEndpoints to the client URLs.
	RegisterProbes, RegisterEndpoints func(*http.ServeMux)
}

// StartHTTP serves the HTTP connections of the client URLs and of the metrics URLs. The results serve those of HTTP/1.
func StartHTTP(c HTTPConfig) []*http.Server {
	handler := c.newClientHandler()
	c.CallServer.HandleHTTP(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.RemoteAddr = GetHTTPConnection(request).RemoteAddr().String()
		handler(writer, request)
	}))
	c.Frontend.ServeMixedHTTP2(c.CallServer, func(accepted *frontend.Connection) context.Context {
		return c.newConnectionContext(context.Background(), accepted)
	})
	return []*http.Server{
		c.startServer(c.Frontend.GetHTTPListener(), handler),
		c.startServer(c.Frontend.GetMetricsListener(), c.newMonitoringHandler()),
	}
}

// httpConnectionKey is the context key of an HTTP request's *Connection.
type httpConnectionKey struct{}

// GetHTTPConnection returns the connection of a request to a server of StartHTTP.
func GetHTTPConnection(request *http.Request) *Connection {
	return request.Context().Value(httpConnectionKey{}).(*Connection)
}

func (c *HTTPConfig) newConnectionContext(ctx context.Context, accepted net.Conn) context.Context {
	ctx, conn := c.NewContext(ctx, accepted.(*frontend.Connection))
	return context.WithValue(ctx, httpConnectionKey{}, conn)
}

func (c *HTTPConfig) startServer(listener net.Listener, handler http.Handler) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	server := &http.Server{
		Protocols:         &protocols,
		Handler:           trackRequests(handler),
		ReadHeaderTimeout: frontend.HandshakeTimeout,
		IdleTimeout:       10 * time.Minute,
		MaxHeaderBytes:    maxHeaderListBytes,
		ErrorLog:          slog.NewLogLogger(c.Logger.Handler(), slog.LevelWarn),
		ConnContext:       c.newConnectionContext,
	}
	go func() { _ = server.Serve(listener) }()
	return server
}

// trackRequests tells the frontend which HTTP/1 connections are idle.
func trackRequests(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		conn := GetHTTPConnection(request)
		if conn.StartRequest(request.ContentLength != 0) {
			writer.Header().Set("Connection", "close")
		}
		defer conn.FinishRequest()
		next.ServeHTTP(writer, request)
	}
}

// newMonitoringHandler returns the endpoints of --listen-metrics-urls.
func (c *HTTPConfig) newMonitoringHandler() *http.ServeMux {
	mux := http.NewServeMux()
	c.RegisterProbes(mux)
	mux.Handle("GET /metrics", promhttp.HandlerFor(c.Registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}))
	return mux
}

// newClientHandler returns the endpoints of the client URLs.
func (c *HTTPConfig) newClientHandler() http.HandlerFunc {
	mux := c.newMonitoringHandler()
	c.RegisterEndpoints(mux)
	if c.Settings.EnablePprof {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	// The gateway limits each request itself, because the body of a stream has any number of them.
	root := http.NewServeMux()
	root.Handle("/", http.MaxBytesHandler(mux, int64(GetMaxBodyBytes(c.Settings))))
	if c.Settings.EnableGateway {
		for _, prefix := range []string{"/v3/", "/v3beta/", "/v3alpha/"} {
			root.HandleFunc(prefix, c.serveGateway)
		}
	}
	restricted := restrictAccess(c.Settings, root)
	return func(writer http.ResponseWriter, request *http.Request) {
		if GetHTTPConnection(request).IsCommandsOnly() && !strings.HasPrefix(path.Clean(request.URL.Path), frontend.CommandPathPrefix) {
			http.Error(writer, "use --listen-client-http-urls for this path", http.StatusNotFound)
			return
		}
		restricted.ServeHTTP(writer, request)
	}
}

func (c *HTTPConfig) serveGateway(writer http.ResponseWriter, request *http.Request) {
	conn, arrival := GetHTTPConnection(request), c.CallServer.GetArrival(request.Context())
	conn.RecordGatewayCall(time.Now())
	ctx, cancel := cancelOnDisconnection(request.Context(), conn.Connection)
	if request.ProtoMajor == 1 {
		age, isPipelined := conn.MeasureRequestAge()
		arrival = arrival.AddWait(conn.TakeUnreadDuration()).LimitWait(age)
		if isPipelined {
			arrival = arrival.AddWait(min(time.Since(conn.pipelineStartTime), conn.GetAge()))
		} else {
			conn.pipelineStartTime = arrival.GetEarliestTime()
		}
		// This runs after cancel, so a later request finds this one either watched or ended.
		defer c.Frontend.WatchForClose(conn.Connection, cancel)()
	} else {
		arrival = arrival.LimitWait(conn.GetAge())
		grpcserver.CallOnEnd(request.Context(), cancel)
	}
	defer cancel()
	c.Gateway.ServeRequest(writer, request.WithContext(ctx), gateway.Caller{
		Account: &conn.Account, CommonName: conn.GetCommonName(), ClientAddress: request.RemoteAddr, Arrival: arrival, DetectCloses: c.Frontend.DetectCloses,
	})
}

// GetMaxBodyBytes returns the limit of an HTTP request's body.
func GetMaxBodyBytes(settings *config.Config) int {
	return jsonExpansionFactor * (settings.MaxRequestBytes + messageOverheadBytes)
}

// WriteVersion answers GET /version. A proxy passes nil for clusterVersion.
func WriteVersion(writer http.ResponseWriter, clusterVersion *version.Cluster) {
	WriteJSON(writer, http.StatusOK, struct {
		Server  string `json:"etcdserver"`
		Cluster string `json:"etcdcluster"`
		Storage string `json:"storage"`
		Release string `json:"steadykv"`
		// ClusterVersion is a string like the others, because clients decode the object as a map of strings.
		ClusterVersion *version.Cluster `json:"steadykv_cluster,string,omitempty"`
	}{version.Etcd, version.EtcdCluster, version.EtcdCluster, version.Release, clusterVersion})
}

// restrictAccess applies --host-whitelist and --cors. A browser's request from
// another origin is rejected unless --cors names it, since a simple POST needs no preflight.
func restrictAccess(settings *config.Config, next http.Handler) http.HandlerFunc {
	isListed := func(list []string, item string) bool {
		return slices.Contains(list, "*") || slices.Contains(list, item)
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		hostname := (&url.URL{Host: request.Host}).Hostname()
		isLoopback := net.ParseIP(hostname).IsLoopback()
		conn := GetHTTPConnection(request)
		isPlainTCP := !conn.UsesTLS() && conn.LocalAddr().Network() == "tcp"
		// HAProxy's health check has no Host field, which every browser sends.
		if allowed := settings.AllowedHosts; len(allowed) > 0 && isPlainTCP && request.Host != "" && !isLoopback && !isListed(allowed, hostname) {
			http.Error(writer, fmt.Sprintf("host %q is not in --host-whitelist", hostname), http.StatusMisdirectedRequest)
			return
		}
		if origin := request.Header.Get("Origin"); origin != "" {
			if !isListed(settings.CORSOrigins, origin) {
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

// WriteJSON answers a request with value.
func WriteJSON(writer http.ResponseWriter, statusCode int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(body)
}
