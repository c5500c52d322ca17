package hedging

import "slices"

// maxFormerClusters bounds clusterHistory.former. The oldest is dropped.
const maxFormerClusters = 64

// Succession is what a cluster reports of its origin.
type Succession struct {
	// IsRestored is set for a cluster that was restored from a backup, or to which an operator has returned after a restore.
	IsRestored bool
	// Epoch grows with each restore and return. It is 0 if unknown.
	Epoch uint64
}

// clusterHistory decides which cluster may follow the one that the proxy serves.
type clusterHistory struct {
	current Succession
	former  []formerCluster
}

type formerCluster struct{ id, epoch uint64 }

// mayFollow never holds for a cluster that began empty, or for a replaced one, unless an operator has returned to it.
func (h *clusterHistory) mayFollow(id uint64, next Succession) bool {
	if !next.IsRestored {
		return false
	}
	if index := slices.IndexFunc(h.former, func(former formerCluster) bool { return former.id == id }); index >= 0 {
		return next.Epoch > max(h.former[index].epoch, h.current.Epoch)
	}
	// Only a restored cluster can have replaced next, so the first restore is followed whatever the clocks were.
	return !h.current.IsRestored || next.Epoch == 0 || next.Epoch > h.current.Epoch
}

// replaceCluster records that next follows the cluster formerID, which is 0 for none.
func (h *clusterHistory) replaceCluster(formerID uint64, next Succession) {
	if formerID != 0 {
		h.former = slices.Insert(h.former[:min(len(h.former), maxFormerClusters-1)], 0, formerCluster{formerID, h.current.Epoch})
	}
	h.current = next
}
