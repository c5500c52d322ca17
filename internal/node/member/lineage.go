package member

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/storage"
)

// lineageState has the clusters that this member's cluster has replaced, as the data directory records them.
type lineageState struct {
	config *Config
	// current is nil until the data directory is open.
	current atomic.Pointer[formation.Lineage]
	// writeMutex serializes updateLineage.
	writeMutex sync.Mutex
}

func (l *lineageState) getSuccession() formation.Succession {
	if lineage := l.current.Load(); lineage != nil {
		return lineage.Succession
	}
	return formation.Succession{}
}

// getReinstatementMicros implements raft.Config.GetReinstatementMicros.
func (l *lineageState) getReinstatementMicros() uint64 {
	if succession := l.getSuccession(); succession.IsReinstated {
		return succession.Epoch * uint64(time.Millisecond/time.Microsecond)
	}
	return 0
}

// load fails if an earlier process has recorded a conflict.
func (l *lineageState) load(store *storage.Storage) error {
	reason, err := store.ReadConflict()
	if err != nil {
		return err
	}
	if reason != "" {
		return l.newConflictError(store, reason)
	}
	var lineage formation.Lineage
	encoded, err := store.ReadLineage()
	if encoded != nil {
		lineage, err = formation.DecodeLineage(encoded)
	}
	if err != nil {
		l.config.Logger.Warn("cannot read which clusters this one has replaced; this member takes that from its peers", "error", err)
	}
	l.current.Store(&lineage)
	return nil
}

// publishSuccession makes succession visible to peers, and returns the lineage with it.
func (l *lineageState) publishSuccession(succession formation.Succession) formation.Lineage {
	lineage := *l.current.Load()
	lineage.Succession, lineage.AdoptedAt, lineage.Reinstatement = succession, time.Now(), formation.Succession{}
	l.current.Store(&lineage)
	return lineage
}

func (l *lineageState) adoptSuccession(store *storage.Storage, succession formation.Succession) error {
	return store.WriteLineage(formation.AppendLineage(nil, l.publishSuccession(succession)))
}

// updateLineage publishes and records the result of update. It is safe for concurrent use once the member has started.
func (l *lineageState) updateLineage(store *storage.Storage, update func(*formation.Lineage)) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	lineage := *l.current.Load()
	update(&lineage)
	l.current.Store(&lineage)
	return store.WriteLineage(formation.AppendLineage(nil, lineage))
}

func (l *lineageState) newConflictError(store *storage.Storage, reason string) error {
	return fmt.Errorf("data directory %q is kept, but must not serve: %s; to use this directory instead, stop every member of that cluster and delete %q",
		l.config.DataDirectory, reason, store.GetConflictPath())
}
