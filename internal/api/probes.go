package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv/internal/member"
	"steadykv/internal/routing"
	"steadykv/internal/wait"
)

// probeTimeout bounds the linearizable read of a probe.
const probeTimeout = 3 * time.Second

// probeCheck is one named check of /livez or /readyz. The names are etcd's, except "not_drained" and "history".
type probeCheck struct {
	name string
	run  func(context.Context) error
}

func (s *Server) registerProbes(mux *http.ServeMux) {
	if s.config.EnableFaultInjection {
		mux.HandleFunc("POST /debug/reset-routing", func(_ http.ResponseWriter, request *http.Request) {
			s.member.ResetRouting(request.URL.Query().Has("disable"))
		})
	}
	isAlive := probeCheck{"serializable_read", s.checkAlive}
	// This check comes last, because an empty member has complete history until its import starts.
	hasHistory := probeCheck{"history", func(context.Context) error { return s.member.CheckHistory() }}
	for name, checks := range map[string][]probeCheck{
		"livez": {isAlive},
		"readyz": {
			{"data_corruption", s.checkCorruption}, isAlive, {"linearizable_read", s.checkServing}, {"non_learner", s.checkVoter},
			{"not_drained", s.checkDrain}, hasHistory,
		},
	} {
		mux.Handle("GET /"+name, newProbeHandler(checks))
		for _, check := range checks {
			mux.Handle("GET /"+name+"/"+check.name, newProbeHandler([]probeCheck{check}))
		}
	}
	mux.HandleFunc("GET /health", s.handleHealth)
}

// newProbeOnlyHandler returns the endpoints of a connection that otherwise serves gRPC.
func (s *Server) newProbeOnlyHandler() http.Handler {
	mux := http.NewServeMux()
	s.registerProbes(mux)
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "this HTTP/2 connection serves only gRPC and health probes; use HTTP/1.1", http.StatusUnsupportedMediaType)
	})
	return mux
}

func newProbeHandler(checks []probeCheck) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		var report strings.Builder
		hasFailed := false
		for _, check := range checks {
			if slices.Contains(query["exclude"], check.name) {
				continue
			}
			if err := check.run(request.Context()); err != nil {
				hasFailed = true
				fmt.Fprintf(&report, "[-]%s failed: %v\n", check.name, err)
			} else {
				fmt.Fprintf(&report, "[+]%s ok\n", check.name)
			}
		}
		if hasFailed {
			http.Error(writer, report.String(), http.StatusServiceUnavailable)
			return
		}
		if !query.Has("verbose") {
			report.Reset()
		}
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		fmt.Fprintf(writer, "%sok\n", report.String())
	}
}

// checkAlive passes while the member loads, forms its cluster or catches up,
// because a restart would only delay it. It blocks if the consensus loop is stuck.
func (s *Server) checkAlive(context.Context) error {
	s.member.Status()
	return s.member.Err()
}

func (s *Server) checkCorruption(context.Context) error {
	if machine := s.member.Machine(); machine != nil && machine.HasAlarm(pb.AlarmType_CORRUPT) {
		return errors.New("alarm activated: CORRUPT")
	}
	return nil
}

// checkServing passes if clients of this member get answers, from it or through it.
func (s *Server) checkServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for {
		// A member refuses reads while its links stall for some milliseconds.
		if err := s.checkRead(ctx); !errors.Is(err, member.ErrRedirect) || wait.Sleep(ctx, minRepeatDelay) != nil {
			return err
		}
	}
}

func (s *Server) checkRead(ctx context.Context) error {
	switch decision, _ := s.member.GetDecision(); decision.Mode {
	case routing.ModeForward:
		return nil
	case routing.ModeUnavailable:
		current := s.member.Status()
		return errors.New(strings.TrimRight("member is "+current.Phase+", not serving: "+current.ModeReason+" "+current.CatchUp, ": "))
	}
	return s.member.WaitLinearizable(ctx)
}

func (s *Server) checkDrain(context.Context) error {
	if s.routes.stopping.Err() != nil {
		return errors.New("member is shutting down")
	}
	if decision, _ := s.member.GetDecision(); decision.IsDrained {
		return errors.New("member is drained: " + decision.Cause)
	}
	return nil
}

func (s *Server) checkVoter(context.Context) error {
	if s.member.Status().IsLearner {
		return errors.New("member is a learner")
	}
	return nil
}

func (s *Server) handleHealth(writer http.ResponseWriter, request *http.Request) {
	type health struct {
		Health string `json:"health"`
		Reason string `json:"reason"`
	}
	if reason := s.findHealthProblem(request); reason != "" {
		writeJSON(writer, http.StatusServiceUnavailable, health{"false", reason})
		return
	}
	writeJSON(writer, http.StatusOK, health{Health: "true"})
}

func (s *Server) findHealthProblem(request *http.Request) string {
	query := request.URL.Query()
	for _, alarm := range s.listAlarms() {
		if name := alarm.Type.String(); !slices.Contains(query["exclude"], name) {
			return "ALARM " + name
		}
	}
	check, isReadiness := s.checkAlive, query.Get("serializable") != "true"
	if isReadiness {
		if s.member.GetView().Leader == 0 {
			return "RAFT NO LEADER"
		}
		check = s.checkServing
	}
	if err := check(request.Context()); err != nil {
		return "RANGE ERROR:" + err.Error()
	}
	if err := s.member.CheckHistory(); err != nil && isReadiness && !slices.Contains(query["exclude"], "history") {
		return err.Error()
	}
	return ""
}
