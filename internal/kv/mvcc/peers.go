package mvcc

import (
	"bytes"
	"fmt"

	"steadykv.example/steadykv/internal/base/wire"
)

// A member reads values that are corrupted, or that its disk is slow to supply, from a peer with these messages:
//
//	request   version byte, then for each value: key as a byte string, change ID,
//	          4-byte digest
//	response  version byte, then for each value of the request: a response byte and,
//	          after responseFound, the stored value as a byte string
const fetchFormatVersion = 1

const (
	// responseUnknown is for a version that the peer has trimmed, does not have yet or cannot read in time.
	responseUnknown = iota
	responseFound
	responseCorrupted
)

// maxFetchBytes is the size of keys and values at which a request takes no further value.
const maxFetchBytes = 1 << 20

// Peers reaches the stores of the other members. It is called concurrently, and
// with no lock of the store held.
type Peers interface {
	// ListPeers returns the reachable members, best first, and whether they are all the others.
	ListPeers() (ids []uint64, isComplete bool)
	// FetchValues passes request to ServeValues on peer.
	FetchValues(peer uint64, request []byte) (response []byte, err error)
}

// NoPeers is the Peers of a store that has the only copy, so that each corrupted value is lost.
type NoPeers struct{ Peers }

// ListPeers implements Peers.
func (NoPeers) ListPeers() (ids []uint64, isComplete bool) { return nil, true }

// SetPeers makes every read of a corrupted value fetch it from peers. While that is
// nil, as at first, such a value is unavailable, and never lost.
func (s *Store) SetPeers(peers Peers) { s.fetcher.peers.Store(&peers) }

// requestedValue is a value that no peer has supplied yet.
type requestedValue struct {
	*item
	// corruptedPeerCount counts the peers that gave responseCorrupted.
	corruptedPeerCount int
}

func (it *item) getFetchBytes() int {
	return len(it.key) + int(it.record.length) + versionOverheadBytes
}

// fetchFromPeers sets the condition of each of corrupted, and its stored value if a peer has it.
func (f *valueFetcher) fetchFromPeers(corrupted []*item) {
	for _, it := range corrupted {
		it.record.condition = conditionCorrupted
	}
	remaining, peerCount, isComplete := f.askPeers(corrupted)
	for _, value := range remaining {
		value.record.condition = conditionUnavailable
		if isComplete && value.corruptedPeerCount == peerCount {
			value.record.condition = conditionLost
		}
	}
}

// askPeers sets the stored value of each of items that a peer has, and returns the others.
// isComplete says whether the peerCount peers are all the other members.
func (f *valueFetcher) askPeers(items []*item) (remaining []requestedValue, peerCount int, isComplete bool) {
	remaining = make([]requestedValue, len(items))
	for i, it := range items {
		remaining[i].item = it
	}
	var peerIDs []uint64
	if peers := f.peers.Load(); peers != nil && *peers != nil {
		peerIDs, isComplete = (*peers).ListPeers()
		for _, id := range peerIDs {
			remaining = fetchFromPeer(*peers, id, remaining)
		}
	}
	return remaining, len(peerIDs), isComplete
}

// fetchFromPeer returns the values that peer did not supply. It stops at the first failed request.
func fetchFromPeer(peers Peers, peer uint64, requested []requestedValue) (remaining []requestedValue) {
	for unsent := requested; len(unsent) > 0; {
		request, count := []byte{fetchFormatVersion}, 0
		for size := 0; count < len(unsent) && size < maxFetchBytes; count++ {
			value := unsent[count]
			request = littleEndian.AppendUint32(appendChangeID(wire.AppendBytes(request, value.key), value.record.getChangeID()), value.record.digest)
			size += value.getFetchBytes()
		}
		if response, err := peers.FetchValues(peer, request); err != nil || readResponses(response, unsent[:count]) != nil {
			break
		}
		unsent = unsent[count:]
	}
	for _, value := range requested {
		if value.needsFetch() {
			remaining = append(remaining, value)
		}
	}
	return remaining
}

func newFetchReader(message []byte) *wire.Reader {
	reader := wire.NewReader(message)
	if reader.Byte() != fetchFormatVersion {
		reader.Fail("unsupported value fetch version")
	}
	return reader
}

func readResponses(response []byte, requested []requestedValue) error {
	reader := newFetchReader(response)
	for i := range requested {
		switch value := &requested[i]; reader.Byte() {
		case responseFound:
			value.adoptValue(reader.Bytes())
		case responseCorrupted:
			value.corruptedPeerCount++
		case responseUnknown:
		default:
			reader.Fail("unknown answer")
		}
	}
	return reader.Finish()
}

// adoptValue sets it.stored to a peer's copy, if that matches the digest.
func (it *item) adoptValue(stored []byte) {
	if verifyStoredValue(stored, it.record.digest) != nil {
		return
	}
	if len(stored) != int(it.record.length) {
		// Each member compresses the values of a restored backup itself, and compressors differ.
		value, err := (&item{stored: stored}).decodeValue(&byteBuffer{})
		var digest uint32
		stored, digest = appendStoredValue(nil, value)
		if err != nil || digest != it.record.digest || len(stored) != int(it.record.length) {
			return
		}
	}
	it.stored = stored
}

// ServeValues answers a peer's Peers.FetchValues from the local copies, also during
// an import. It may block on the disk.
func (s *Store) ServeValues(request []byte) (response []byte, err error) {
	items, err := s.findRequestedValues(request)
	if err != nil {
		return nil, err
	}
	corrupted, delayed, err := s.fetcher.readLocalValues(items, &byteBuffer{}, lastReadTimeout)
	if err != nil {
		return nil, err
	}
	for _, it := range delayed {
		*it = item{}
	}
	if len(corrupted) > 0 {
		s.fetcher.recordConditions(corrupted)
	}
	response = []byte{fetchFormatVersion}
	for i := range items {
		switch it := &items[i]; {
		case it.record.length == 0:
			response = append(response, responseUnknown)
		case it.needsFetch():
			response = append(response, responseCorrupted)
		default:
			response = wire.AppendBytes(append(response, responseFound), it.stored)
		}
	}
	return response, nil
}

// findRequestedValues returns an item for each value of request. That of an unknown one is zero.
func (s *Store) findRequestedValues(request []byte) (items []item, err error) {
	x, err := s.beginSession(modeInspect)
	defer x.end()
	reader := newFetchReader(request)
	for size := 0; reader.Remaining() > 0 && err == nil; err = x.yieldIfDue() {
		if len(items)*versionOverheadBytes >= maxFetchBytes {
			reader.Fail("too many values")
		}
		var found item
		key, version, digest := reader.Bytes(), x.findChange(readChangeID(reader)), reader.Uint32()
		if version != nil && version.digest == digest && bytes.Equal(x.getKey(version.keyID), key) && size < maxFetchBytes {
			found = x.copyItem(version, true)
		}
		items, size = append(items, found), size+found.getFetchBytes()
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("mvcc: decode value request: %w", err)
	}
	return items, err
}
