package requestid

// A fence ends with its proxy's process, but a link can deliver that process's writes later. So each session names its
// proxy, and the first one of a process closes those of its predecessors. That is an eviction: their writes are rejected from then on.

// maxClosedSessions bounds the work of one command. It exceeds the sessions of one process, with those of its repeated requests.
const maxClosedSessions = 64

// Proxy says whose session an OpenRequest opens. It requires cluster version 5.
type Proxy struct {
	// ID is the same for each process at one address of one machine. It is 0 for any other client.
	ID uint64
	// IsNewProcess is set until the process has had a session. So two processes with one ID close each other's only once.
	IsNewProcess bool
}

// closePredecessors closes the latest sessions of proxyID, except those of other copies of the request with secret.
func (t *Table) closePredecessors(proxyID, secret uint64) {
	if t.sessions == nil {
		return
	}
	var latest []tableRow
	const maxUint64 = ^uint64(0)
	t.byProxy.Descend(tableRow{position: proxyID, Session: Session{Index: maxUint64, Secret: maxUint64}}, func(row tableRow) bool {
		if row.position == proxyID {
			latest = append(latest, row)
		}
		return row.position == proxyID && len(latest) < maxClosedSessions
	})
	for _, row := range latest {
		if row.Secret != secret {
			t.evictionOrder.Delete(tableRow{position: row.evictionPosition, Session: row.Session})
			t.removeState(row.Session, t.findState(row.Session))
		}
	}
}
