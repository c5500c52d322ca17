package storage

import "steadykv.example/steadykv/internal/base/wire"

// peerURLsName holds the list of WritePeerURLs. Releases before 0.4.0 ignore it.
const peerURLsName = "peer-urls"

// ReadPeerURLs returns the list of the last WritePeerURLs, or nil if there was none.
func (s *Storage) ReadPeerURLs() ([]string, error) {
	payload, err := s.directory.readSmallFile(peerURLsName)
	if payload == nil {
		return nil, err
	}
	reader := wire.NewReader(payload)
	return reader.Strings(), reader.Finish()
}

// WritePeerURLs durably replaces the directory's list of peer URLs. Calls must not overlap.
func (s *Storage) WritePeerURLs(peerURLs []string) error {
	return s.directory.writeSmallFile(peerURLsName, wire.AppendStrings(nil, peerURLs))
}
