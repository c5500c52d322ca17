package api

import (
	"bufio"
	"fmt"
	"net/http"
	"time"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/storage/backup"
)

// RemainingMemberBackupPath returns a compact backup of what a member without a leader has applied. It can lack acknowledged
// writes, so it is no fallback of Maintenance.Snapshot. It is not gRPC, because no token can be issued without a leader.
const RemainingMemberBackupPath = "/steadykv/survivor-backup"

func (s *Server) handleRemainingMemberBackup(writer http.ResponseWriter, request *http.Request) {
	if !s.admitOperator(writer, request) {
		return
	}
	machine := s.reader.Machine()
	if machine.IsImporting() || machine.Applied().Index == 0 {
		http.Error(writer, "the member has not caught up; use another member, or `steadykv snapshot export --allow-incomplete`", http.StatusConflict)
		return
	}
	// With a leader, the caller's credentials may have been revoked in entries that this member lacks.
	if s.reader.GetView().Leader != 0 {
		http.Error(writer, "the member has a leader; omit --without-quorum", http.StatusConflict)
		return
	}
	reserved, err := s.clients.Responses.ReserveForStream(request.Context(), &serving.GetHTTPConnection(request).Account, snapshotMemoryBytes)
	if err != nil {
		writeStatusError(writer, err)
		return
	}
	defer reserved.Release()
	s.logger.Warn("an operator saves a backup without a quorum", "user", s.getOperatorName(request), "address", request.RemoteAddr)
	writer.Header().Set("Content-Type", "application/octet-stream")
	body := &backupBody{writer: writer}
	buffer := bufio.NewWriterSize(body, snapshotChunkBytes)
	if err = backup.WriteCompact(buffer, machine); err == nil {
		err = buffer.Flush()
	}
	if err != nil && !body.hasSent {
		http.Error(writer, fmt.Sprintf("write the backup: %v", err), http.StatusInternalServerError)
	} else if err != nil {
		s.logger.Warn("the backup without a quorum failed", "error", err)
		panic(http.ErrAbortHandler)
	}
}

// backupBody fails a write that the client does not read within snapshotStallTimeout.
type backupBody struct {
	writer  http.ResponseWriter
	hasSent bool
}

func (b *backupBody) Write(data []byte) (int, error) {
	b.hasSent = true
	if err := http.NewResponseController(b.writer).SetWriteDeadline(time.Now().Add(snapshotStallTimeout)); err != nil {
		return 0, err
	}
	return b.writer.Write(data)
}
