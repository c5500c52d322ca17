package member

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/storage"
)

// peerKeyFile keeps the transport's key reports in the data directory.
type peerKeyFile struct {
	node *node
	// content is what the file is known to have.
	content []byte
}

// loadPeerKeyFile must precede the sessions. Without the file, a member accepts only the peers that it or another peer can dial.
func loadPeerKeyFile(n *node) *peerKeyFile {
	file := &peerKeyFile{node: n}
	err := n.storage.AccessFile(storage.PeerKeysName, func(path string) (err error) {
		if file.content, err = os.ReadFile(path); err != nil {
			return err
		}
		return n.transport.LoadKeyReports(file.content)
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("cannot load the peers' keys", "error", err)
	}
	return file
}

// run saves each change. The next response of a peer repeats a failed write.
func (f *peerKeyFile) run(ctx context.Context) error {
	n := f.node
	for wait.ForSignal(ctx, n.transport.KeyReported()); ctx.Err() == nil; wait.ForSignal(ctx, n.transport.KeyReported()) {
		content := n.transport.EncodeKeyReports()
		if bytes.Equal(content, f.content) {
			continue
		}
		if err := n.member.ReplaceStateFile(storage.PeerKeysName, content); err != nil {
			n.logger.Warn("cannot save the peers' keys", "error", err)
			content = nil
		}
		f.content = content
	}
	return nil
}
