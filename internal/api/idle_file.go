package api

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/watch/resume"
	"steadykv.example/steadykv/internal/storage"
)

// A member saves its idle records after they have changed, for a start after which no peer has them. A lost file only ends
// watches as compacted. The file may describe writes that a recovery gives up, but their revisions are then skipped.
const (
	// idleSaveTimeout bounds the time for which a hung disk delays a stop.
	idleSaveTimeout = time.Second
	// A save follows once the records have not changed for idleSettleDuration, or maxIdleSaveDelay after a change.
	idleSettleDuration = 100 * time.Millisecond
	maxIdleSaveDelay   = 2 * time.Second
	// idleSaveBytesPerSecond limits the mean rate of saves.
	idleSaveBytesPerSecond = 2 << 20
)

// maintainIdleFile loads the file, and keeps it current until ctx ends. It may block on the disk, so no stop waits for it.
func (s *Server) maintainIdleFile(ctx context.Context) {
	s.loadIdleRecords()
	records, failureLog := s.idleExchange.getRecords(), rate.Sometimes{Interval: time.Minute}
	var savedCounts, previousCounts resume.ChangeCounts
	for currentAt := time.Now(); wait.Sleep(ctx, idleSettleDuration) == nil; {
		counts := records.GetChangeCounts()
		isSettled := counts == previousCounts || time.Since(currentAt) >= maxIdleSaveDelay
		previousCounts = counts
		if counts != savedCounts && isSettled {
			fileBytes, err := s.saveIdleRecords()
			if err != nil {
				failureLog.Do(func() { s.logger.Warn("cannot save the idle records of watches", "error", err) })
			}
			savedCounts = counts
			_ = wait.Sleep(ctx, time.Duration(fileBytes)*time.Second/idleSaveBytesPerSecond) // The loop checks ctx.
		}
		if counts == savedCounts {
			currentAt = time.Now()
		}
	}
}

func (s *Server) loadIdleRecords() {
	defer close(s.idleExchange.fileLoaded)
	records := s.idleExchange.getRecords()
	err := s.member.AccessStateFile(storage.IdleRecordsName, func(path string) error {
		saved, err := readOptionalFile(path, records.GetMaxFileBytes())
		if saved == nil || err != nil {
			return err
		}
		return records.ImportFile(saved)
	})
	if err != nil {
		s.logger.Warn("cannot load the idle records of watches", "error", err)
	}
}

// handOverIdleRecords passes the records to the peers and to the next start.
func (s *Server) handOverIdleRecords(ctx context.Context) {
	if s.idleExchange.peerCall.Load() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, idleSaveTimeout)
	defer cancel()
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		if _, err := s.saveIdleRecords(); err != nil {
			s.logger.Warn("cannot save the idle records of watches", "error", err)
		}
	}()
	s.idleExchange.announceRecords(ctx)
	wait.ForSignal(ctx, saved)
}

func (s *Server) saveIdleRecords() (fileBytes int, err error) {
	x := &s.idleExchange
	<-x.fileLoaded
	x.saveMutex.Lock()
	defer x.saveMutex.Unlock()
	data := x.getRecords().EncodeFile()
	// The state of a member that has failed may be wrong.
	if data == nil || s.member.Err() != nil {
		return 0, nil
	}
	return len(data), s.member.ReplaceStateFile(storage.IdleRecordsName, data)
}
