package member

import (
	"errors"

	"steadykv/internal/raft"
)

// ErrImportFreesSpace ends a member whose full disk can hold the current state, but not the unwritten
// entries that lead to it. It is recoverable, with Config.ImportsAtStart.
var ErrImportFreesSpace = errors.New("the disk is too small for the unwritten log, but not for the current state; importing that from a peer")

// checkFullDisk offers an import only while other members have committed what this one cannot write.
func (n *node) checkFullDisk(status raft.Status) error {
	if n.storage.OfferImport(status.CommitIndex > status.DurableIndex && !status.IsImporting) {
		return ErrImportFreesSpace
	}
	return nil
}
