package api

import (
	"context"
	"time"

	"steadykv.example/steadykv/internal/storage"
)

// A graceful stop saves the idle records, for a start after which no peer has them. That start removes
// the file, so that it cannot outlive the history that it describes. A lost file only ends watches as compacted.

// idleSaveTimeout bounds the time for which a hung disk delays a stop.
const idleSaveTimeout = time.Second

// loadIdleRecords may block on the disk, so no stop waits for it.
func (s *Server) loadIdleRecords() {
	defer close(s.idleExchange.fileLoaded)
	records := s.reader.Watches().GetIdleRecords()
	err := s.member.AccessStateFile(storage.IdleRecordsName, func(path string) error {
		saved, err := readOptionalFile(path, records.GetMaxFileBytes())
		if saved == nil || err != nil {
			return err
		}
		if err := writeOptionalFile(path, nil); err != nil {
			return err
		}
		return records.ImportFile(saved, s.reader.Machine().Store().Revision())
	})
	if err != nil {
		s.logger.Warn("cannot load the idle records of watches", "error", err)
	}
}

// handOverIdleRecords passes the records to the peers and to the next start.
func (s *Server) handOverIdleRecords(ctx context.Context) {
	if s.idleExchange.callPeer.Load() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, idleSaveTimeout)
	defer cancel()
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		s.saveIdleRecords()
	}()
	s.idleExchange.announceRecords(ctx)
	waitForClose(ctx, saved)
}

func (s *Server) saveIdleRecords() {
	<-s.idleExchange.fileLoaded
	data := s.reader.Watches().GetIdleRecords().EncodeFile()
	// The state of a member that has failed may be wrong.
	if data == nil || s.member.Err() != nil {
		return
	}
	if err := s.member.AccessStateFile(storage.IdleRecordsName, func(path string) error { return writeOptionalFile(path, data) }); err != nil {
		s.logger.Warn("cannot save the idle records of watches", "error", err)
	}
}

// waitForClose returns once channel is closed or ctx ends.
func waitForClose(ctx context.Context, channel <-chan struct{}) {
	select {
	case <-channel:
	case <-ctx.Done():
	}
}
