package api

import (
	"errors"
	"net/http"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// DiskCopiesPath sets the cluster's raft.CopyLimit to the query parameter CopyCountParameter.
const (
	DiskCopiesPath     = "/steadykv/disk-copies"
	CopyCountParameter = "count"
)

func (s *Server) handleDiskCopies(writer http.ResponseWriter, request *http.Request) {
	limit, err := raft.ParseCopyLimit(request.URL.Query().Get(CopyCountParameter))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if s.commitOperatorChange(writer, request, raft.Change{Type: raft.ChangeCopyLimit, CopyLimit: limit}) {
		s.logger.Warn("an operator set how many disks may come from copies", "disk_copies", limit.String(), "user", s.getOperatorName(request), "address", request.RemoteAddr)
	}
}

// commitOperatorChange answers request, and reports whether it has committed change.
func (s *Server) commitOperatorChange(writer http.ResponseWriter, request *http.Request, change raft.Change) bool {
	if !s.admitCurrentOperator(writer, request) {
		return false
	}
	err := s.admin.ChangeMembership(request.Context(), change)
	switch {
	case errors.Is(err, raft.ErrInvalidChange), errors.Is(err, raft.ErrMemberNotFound):
		http.Error(writer, err.Error(), http.StatusConflict)
	case err != nil:
		writeStatusError(writer, err)
	default:
		serving.WriteJSON(writer, http.StatusOK, s.admin.Status())
	}
	return err == nil
}
