package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/routing"
)

func (s *Server) registerProbes(mux *http.ServeMux) {
	if s.config.EnableFaultInjection {
		mux.HandleFunc("POST /debug/reset-routing", func(_ http.ResponseWriter, request *http.Request) {
			s.member.ResetRouting(request.URL.Query().Has("disable"))
		})
	}
	// The names are etcd's, except "disk", "not_drained", "history" and "clients".
	isAlive := serving.ProbeCheck{Name: "serializable_read", Run: s.checkAlive}
	serving.RegisterProbe(mux, "/livez", []serving.ProbeCheck{isAlive})
	serving.RegisterProbe(mux, "/readyz", []serving.ProbeCheck{
		{Name: "disk", Run: func(context.Context) error { return s.member.CheckDisk() }},
		{Name: "data_corruption", Run: s.checkCorruption}, isAlive, {Name: "linearizable_read", Run: s.checkServing},
		{Name: "non_learner", Run: s.checkVoter, IsExcluded: s.isPermanentLearner}, {Name: "not_drained", Run: s.checkDrain},
		// This check follows the read, because an empty member has complete history until its import starts.
		{Name: "history", Run: func(context.Context) error { return s.reader.CheckHistory() }},
		{Name: "clients", Run: s.CheckClientsReturned},
	})
	mux.HandleFunc("GET /health", func(writer http.ResponseWriter, request *http.Request) {
		serving.WriteHealth(writer, s.findHealthProblem(request))
	})
}

// checkAlive passes while the member loads, forms its cluster, catches up or waits for its failed disk,
// because a restart would only delay it. It blocks if the consensus loop is stuck.
func (s *Server) checkAlive(context.Context) error {
	s.admin.Status()
	if err := s.member.Err(); !vfs.IsDeviceFailure(err) {
		return err
	}
	return nil
}

func (s *Server) checkCorruption(context.Context) error {
	if machine := s.reader.Machine(); machine != nil && machine.HasAlarm(pb.AlarmType_CORRUPT) {
		return errors.New("alarm activated: CORRUPT")
	}
	return nil
}

// checkServing passes if clients of this member get answers, from it or through it.
func (s *Server) checkServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, serving.ProbeTimeout)
	defer cancel()
	for {
		// A member rejects reads while its links stall for some milliseconds.
		if err := s.checkRead(ctx); !errors.Is(err, apierror.ErrRedirect) || wait.Sleep(ctx, minRepeatDelay) != nil {
			return err
		}
	}
}

func (s *Server) checkRead(ctx context.Context) error {
	switch decision, _ := s.member.GetDecision(); decision.Mode {
	case routing.ModeForward:
		return nil
	case routing.ModeUnavailable:
		current := s.admin.Status()
		return errors.New(strings.TrimRight("member is "+current.Phase+", not serving: "+current.ModeReason+" "+current.CatchUp, ": "))
	}
	return s.reader.WaitLinearizable(ctx)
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

// isPermanentLearner reports whether this member serves clients without ever having to become a voter.
func (s *Server) isPermanentLearner() bool {
	self := s.reader.GetConfiguration().FindMember(s.admin.Status().ID)
	return self != nil && self.IsPermanentLearner()
}

func (s *Server) checkVoter(context.Context) error {
	if s.admin.Status().IsLearner {
		return errors.New("member is a learner")
	}
	return nil
}

func (s *Server) findHealthProblem(request *http.Request) string {
	query := request.URL.Query()
	check, isReadiness := s.checkAlive, query.Get("serializable") != "true"
	for _, alarm := range s.listAlarms() {
		if name := alarm.Type.String(); isReadiness && !slices.Contains(query["exclude"], name) {
			return "ALARM " + name
		}
	}
	if isReadiness {
		if s.reader.GetView().Leader == 0 {
			return "RAFT NO LEADER"
		}
		if err := cmp.Or(s.member.CheckCommits(), s.member.CheckDisk()); err != nil && !slices.Contains(query["exclude"], "disk") {
			return err.Error()
		}
		check = s.checkServing
	}
	if err := check(request.Context()); err != nil {
		return "RANGE ERROR:" + err.Error()
	}
	if err := s.reader.CheckHistory(); err != nil && isReadiness && !slices.Contains(query["exclude"], "history") {
		return err.Error()
	}
	return ""
}
