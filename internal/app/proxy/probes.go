package proxy

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/client/upstream"
)

const (
	// readinessInterval is the period at which the gRPC health service is updated.
	readinessInterval = 250 * time.Millisecond
	// warningCheckCount failed checks in a row are logged.
	warningCheckCount = 8
)

func (s *Server) registerProbes(mux *http.ServeMux) {
	serving.RegisterProbe(mux, "/livez", []serving.ProbeCheck{{Name: "responsive", Run: func(context.Context) error {
		s.checkAlive()
		return nil
	}}})
	serving.RegisterProbe(mux, "/readyz", []serving.ProbeCheck{{Name: "linearizable_read", Run: s.checkRead}})
	mux.HandleFunc("GET /health", func(writer http.ResponseWriter, request *http.Request) {
		var problem string
		if request.URL.Query().Get("serializable") == "true" {
			s.checkAlive()
		} else if err := s.checkRead(request.Context()); err != nil {
			problem = "RANGE ERROR:" + err.Error()
		}
		serving.WriteHealth(writer, problem)
	})
}

func registerEndpoints(mux *http.ServeMux) {
	mux.HandleFunc("GET /version", func(writer http.ResponseWriter, _ *http.Request) { serving.WriteVersion(writer, nil) })
	mux.HandleFunc("/steadykv/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "this endpoint is a steadykv proxy; use the client URL of a member", http.StatusNotFound)
	})
}

// checkAlive blocks if a lock that every call needs is stuck. It passes without a member, because a restart would not help.
func (s *Server) checkAlive() {
	s.cluster.GetStatistics()
	s.frontend.CountConnections()
}

// checkRead passes if a read reaches a quorum. A member confirms a denial with a quorum too.
func (s *Server) checkRead(ctx context.Context) error {
	if err := errors.Join(context.Cause(s.stopping), s.cluster.CheckReady()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, serving.ProbeTimeout)
	defer cancel()
	request, _ := proto.Marshal(&pb.RangeRequest{Key: []byte("health"), CountOnly: true}) // Only a string field can make it fail.
	response, err := s.cluster.Call(ctx, upstream.Request{Method: pb.KV_Range_FullMethodName, Metadata: upstream.Metadata{RequiresLeader: true}, Body: request})
	response.Release()
	if errors.Is(err, rpctypes.ErrGRPCUserEmpty) || errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		return nil
	}
	return err
}

// reportReadiness updates the gRPC health service and logs its changes, until the proxy stops.
func (s *Server) reportReadiness(logger *slog.Logger) {
	for failureCount, isLogged := 0, false; wait.Sleep(s.stopping, readinessInterval) == nil; {
		if err := s.cluster.CheckReady(); err != nil {
			s.health.SetServingStatus("", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
			failureCount++
			if failureCount == warningCheckCount {
				logger.Warn("no member answers", "error", err)
				isLogged = false
			}
			continue
		}
		s.health.SetServingStatus("", grpc_health_v1.HealthCheckResponse_SERVING)
		if !isLogged {
			logger.Info("ready to serve client requests", "members", s.cluster.GetStatistics().Endpoints)
		}
		failureCount, isLogged = 0, true
	}
}
