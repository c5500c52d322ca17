package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// LimitsPath returns a list of member.LimitStatus. A POST first commits the limit.Change in its body.
	LimitsPath = "/steadykv/limits"
	// UsagePath returns a member.Usage for the query parameters below.
	UsagePath       = "/steadykv/usage"
	PrefixParameter = "prefix"
	DepthParameter  = "depth"
	TopParameter    = "top"

	// DefaultUsageDepth and DefaultUsageTop apply without the parameters.
	DefaultUsageDepth, DefaultUsageTop = 2, 20
	maxUsageDepth, maxUsageTop         = 64, 10_000
	maxLimitChangeBytes                = 16 << 10
)

// applyLimits sets the priority of a call, and rejects a read beyond its rate. The member applies the limits of writes when it proposes them.
func (a *callAdmission) applyLimits() error {
	s, class := a.call.server, &a.fairCall.Class
	machine := s.reader.Machine()
	if machine == nil || machine.GetLimits() == nil || class.Kind == fairness.KindOther {
		return nil
	}
	user := a.getUser()
	// A caller without credentials or permission is rejected later, and must not use the rate or the priority of others.
	if current := machine.Auth(); current.IsEnabled() && !mayAccessFirstKey(current, user, class) {
		return nil
	}
	a.criticalPrefixLength, class.IsCritical = machine.GetLimits().FindCritical(class.GetCommonPrefix(), []byte(user))
	if class.Kind == fairness.KindWrite {
		return nil
	}
	return s.member.AdmitRead(class.Key, []byte(user))
}

// mayAccessFirstKey returns false only if current denies the request of class to userName.
func mayAccessFirstKey(current *auth.State, userName string, class *fairness.Class) bool {
	user, keys := current.GetUser(userName), keyrange.Range{Key: class.Key}
	if user == nil {
		return false
	}
	if class.Kind == fairness.KindWrite {
		return len(class.Key) == 0 || current.CanWrite(user, keys)
	}
	return len(class.Key) == 0 || current.CanRead(user, keys)
}

func (s *Server) handleListLimits(writer http.ResponseWriter, request *http.Request) {
	if s.admitCurrentOperator(writer, request) {
		serving.WriteJSON(writer, http.StatusOK, s.admin.ListLimits())
	}
}

func (s *Server) handleChangeLimit(writer http.ResponseWriter, request *http.Request) {
	var change limit.Change
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxLimitChangeBytes))
	decoder.DisallowUnknownFields()
	if err := cmp.Or(decoder.Decode(&change), change.Validate()); err != nil {
		http.Error(writer, "invalid limit: "+err.Error(), http.StatusBadRequest)
		return
	}
	if !s.admitCurrentOperator(writer, request) {
		return
	}
	err := state.ErrLimitsUnsupported
	if s.reader.Machine().ClusterVersion() >= version.Cluster4 {
		_, err = s.proposer.Propose(request.Context(), state.NewLimitCommand(change))
	}
	if err != nil {
		writeStatusError(writer, err)
		return
	}
	encoded, _ := json.Marshal(change) // No field can fail.
	s.logger.Warn("an operator changed a limit", "change", string(encoded), "user", s.getOperatorName(request), "address", request.RemoteAddr)
	serving.WriteJSON(writer, http.StatusOK, s.admin.ListLimits())
}

func parseBoundedParameter(request *http.Request, name string, defaultValue, minValue, maxValue int) (int, error) {
	text := cmp.Or(request.URL.Query().Get(name), strconv.Itoa(defaultValue))
	value, err := strconv.Atoi(text)
	if err != nil || value < minValue || value > maxValue {
		return 0, fmt.Errorf("%s is %q, expected %d to %d", name, text, minValue, maxValue)
	}
	return value, nil
}

func (s *Server) handleUsage(writer http.ResponseWriter, request *http.Request) {
	depth, depthErr := parseBoundedParameter(request, DepthParameter, DefaultUsageDepth, 0, maxUsageDepth)
	top, topErr := parseBoundedParameter(request, TopParameter, DefaultUsageTop, 1, maxUsageTop)
	if err := cmp.Or(depthErr, topErr); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if !s.admitCurrentOperator(writer, request) {
		return
	}
	usage, err := s.admin.MeasureUsage(request.Context(), mvcc.UsageQuery{Prefix: keyrange.Prefix(request.URL.Query().Get(PrefixParameter)), Depth: depth, MaxPrefixCount: top})
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	serving.WriteJSON(writer, http.StatusOK, usage)
}
