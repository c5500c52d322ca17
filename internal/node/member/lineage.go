package member

import (
	"fmt"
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
func (l *lineageState) publishSuccession(succession formation.Succession, adoptedAt time.Time) formation.Lineage {
	lineage := *l.current.Load()
	lineage.Succession, lineage.AdoptedAt, lineage.Reinstatement = succession, adoptedAt, formation.Succession{}
	l.current.Store(&lineage)
	return lineage
}

func (l *lineageState) adoptSuccession(store *storage.Storage, succession formation.Succession, adoptedAt time.Time) error {
	return store.WriteLineage(formation.AppendLineage(nil, l.publishSuccession(succession, adoptedAt)))
}

// inheritAdoptionTime publishes the adoption time of own's cluster among responses if that is earlier. It records nothing.
func (l *lineageState) inheritAdoptionTime(own formation.Identity, responses []formation.Identity) (hasChanged bool) {
	current := l.current.Load()
	updated := *current
	updated.AdoptedAt = own.CorrectAdoptionTime(responses, current.AdoptedAt)
	return updated.AdoptedAt.Before(current.AdoptedAt) && l.current.CompareAndSwap(current, &updated)
}

func (l *lineageState) newConflictError(store *storage.Storage, reason string) error {
	return fmt.Errorf("data directory %q is kept, but must not serve: %s; to use this directory instead, stop every member of that cluster and delete %q",
		l.config.DataDirectory, reason, store.GetConflictPath())
}
