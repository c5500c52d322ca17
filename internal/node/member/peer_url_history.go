package member

import (
	"context"
	"slices"
	"sync"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// maxHistoryURLs bounds a peerURLHistory. The oldest URLs are dropped.
const maxHistoryURLs = 1024

// peerURLHistory has the peer URLs of the present and former members. The data directory keeps a copy,
// so that a single voter can tell an outdated --initial-cluster from one that is newer than the directory.
type peerURLHistory struct {
	mutex    sync.Mutex
	peerURLs []string
	changed  chan struct{}
	// written is the list in the data directory, or nil. It belongs to the goroutine that writes it.
	written []string
}

func (h *peerURLHistory) addMembers(configuration *raft.Configuration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, member := range configuration.Members {
		for _, url := range member.PeerURLs {
			if !slices.Contains(h.peerURLs, url) {
				h.peerURLs = append(h.peerURLs, url)
				wait.Notify(h.changed)
			}
		}
	}
	h.peerURLs = h.peerURLs[max(0, len(h.peerURLs)-maxHistoryURLs):]
}

func (h *peerURLHistory) replaceURLs(peerURLs []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.peerURLs = peerURLs
}

func (h *peerURLHistory) listURLs() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.peerURLs)
}

// readPeerURLHistory returns nil if the directory has no history yet.
func (n *node) readPeerURLHistory() []string {
	peerURLs, err := n.storage.ReadPeerURLs()
	if err != nil {
		n.logger.Warn("cannot read the peer URLs of former members; a sole voter waits for those that --initial-cluster lists", "error", err)
		return []string{}
	}
	return peerURLs
}

// startPeerURLHistory keeps only the former members that --initial-cluster still lists, because a URL that returns to
// that flag is a later member's. It takes all listed URLs if recorded is nil. It must precede run.
func (n *node) startPeerURLHistory(recorded []string) {
	var kept []string
	for _, peer := range n.config.InitialCluster {
		for _, url := range peer.PeerURLs {
			if recorded == nil || slices.Contains(recorded, url) {
				kept = append(kept, url)
			}
		}
	}
	history := &n.network.history
	history.replaceURLs(kept)
	history.addMembers(n.replica.GetRaftStatus().Configuration)
	history.written = recorded
	if n.writePeerURLHistory() != nil {
		wait.Notify(history.changed)
	}
}

func (n *node) writePeerURLHistory() error {
	history := &n.network.history
	peerURLs := history.listURLs()
	if slices.Equal(peerURLs, history.written) {
		return nil
	}
	if err := n.storage.WritePeerURLs(peerURLs); err != nil {
		return err
	}
	history.written = peerURLs
	return nil
}

// recordPeerURLHistory writes each change. It repeats a failed write, which is no reason to stop serving.
func (n *node) recordPeerURLHistory(ctx context.Context) error {
	for ctx.Err() == nil {
		wait.ForSignal(ctx, n.network.history.changed)
		for isLogged := false; ; isLogged = true {
			err := n.writePeerURLHistory()
			if err != nil && !isLogged {
				n.logger.Warn("cannot record the members' peer URLs", "error", err)
			}
			if err == nil || wait.Sleep(ctx, directoryCheckInterval) != nil {
				break
			}
		}
	}
	return nil
}
