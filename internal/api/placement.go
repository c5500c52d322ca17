package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// PlacementPath sets either LeaderPriorityParameter or CordonedParameter of the member whose hexadecimal ID is MemberParameter.
const (
	PlacementPath           = "/steadykv/placement"
	MemberParameter         = "member"
	LeaderPriorityParameter = "leader_priority"
	CordonedParameter       = "cordoned"
)

func parsePlacementChange(query url.Values) (change raft.Change, err error) {
	id, idErr := strconv.ParseUint(query.Get(MemberParameter), 16, 64)
	change.Member.ID = id
	switch {
	case query.Has(LeaderPriorityParameter) == query.Has(CordonedParameter):
		err = errors.New("both or neither of the settings")
	case query.Has(CordonedParameter):
		change.Type = raft.ChangeCordon
		change.Member.IsCordoned, err = strconv.ParseBool(query.Get(CordonedParameter))
	default:
		var priority int64
		priority, err = strconv.ParseInt(query.Get(LeaderPriorityParameter), 10, 16)
		change.Type, change.Member.LeaderPriority = raft.ChangeLeaderPriority, int16(priority)
	}
	if err = cmp.Or(idErr, err); err != nil {
		return change, fmt.Errorf("expected %s, and %s or %s: %w", MemberParameter, LeaderPriorityParameter, CordonedParameter, err)
	}
	return change, nil
}

func (s *Server) handlePlacement(writer http.ResponseWriter, request *http.Request) {
	change, err := parsePlacementChange(request.URL.Query())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if s.commitOperatorChange(writer, request, change) {
		s.logger.Warn("an operator changed a member's placement", "query", request.URL.RawQuery, "user", s.getOperatorName(request), "address", request.RemoteAddr)
	}
}
