package transport

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
)

// A member saves what its peers have reported as their own, so that it can tell them from clients if it cannot dial after a restart:
//
//	version byte | for each peer: member ID 8 bytes, SHA-256 of its names, SHA-256 of its public key | checksum
const keyReportsVersion = 1

func encodeKeyReports(reports map[uint64]keyList) []byte {
	encoded := []byte{keyReportsVersion}
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		report := reports[id]
		encoded = append(append(binary.LittleEndian.AppendUint64(encoded, id), report.nameDigest[:]...), report.keys[0][:]...)
	}
	return appendChecksum(encoded, 0)
}

func decodeKeyReports(encoded []byte) (map[uint64]keyList, error) {
	body, isValid := cutChecksum(encoded)
	if !isValid {
		return nil, errors.New("the key reports do not match their checksum")
	}
	reader, reports := wire.NewReader(body), map[uint64]keyList{}
	reader.Version("key reports", keyReportsVersion)
	for reader.Err() == nil && reader.Remaining() > 0 {
		id, report := reader.Uint64(), keyList{keys: make([]keyDigest, 1)}
		copy(report.nameDigest[:], reader.Raw(sha256.Size))
		copy(report.keys[0][:], reader.Raw(sha256.Size))
		reports[id] = report
	}
	return reports, reader.Finish()
}

// recordReport follows a response of source. It requires k.mutex.
func (k *peerKeys) recordReport(source *keySource) {
	if source.keys == nil || k.sources[source.id] != source {
		return
	}
	k.storeReport(source.id, keyList{nameDigest: source.nameDigest, keys: source.keys[:1]})
}

// recordConfirmedKey stores an accepted certificate as the report of dialerID if only rule 2 applies to its key.
// Otherwise this member would reject a peer that it cannot dial as soon as the confirming peer stops.
func (k *peerKeys) recordConfirmedKey(dialerID uint64, check keyCheck) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	isConfirmed := false
	for _, source := range k.sources {
		index := slices.Index(source.keys, check.key)
		if index == 0 {
			return
		}
		isConfirmed = isConfirmed || index > 0 && check.startTime.Sub(source.respondedAt) <= maxKeyListAge
	}
	if !isConfirmed {
		return
	}
	report := keyList{nameDigest: check.nameDigest, keys: []keyDigest{check.key}}
	if source := k.sources[dialerID]; source != nil {
		if check.startTime.Sub(source.respondedAt) <= maxKeyListAge {
			return // The dialer's own response takes precedence.
		}
		source.keyList = report
	}
	k.storeReport(dialerID, report)
}

// storeReport requires k.mutex.
func (k *peerKeys) storeReport(memberID uint64, report keyList) {
	k.reports[memberID] = report
	// Below this bound, reports without a source remain, because a restart begins with an earlier membership.
	if len(k.reports) > maxListedKeys {
		maps.DeleteFunc(k.reports, func(id uint64, _ keyList) bool { return k.sources[id] == nil })
	}
	wait.Notify(k.reported)
}

// KeyReported signals that the result of EncodeKeyReports may have changed. It never does without Config.MayBeClient.
func (t *Transport) KeyReported() <-chan struct{} { return t.peerKeys.reported }

// EncodeKeyReports returns the argument of LoadKeyReports for this member's next process.
func (t *Transport) EncodeKeyReports() []byte {
	t.peerKeys.mutex.Lock()
	defer t.peerKeys.mutex.Unlock()
	return encodeKeyReports(t.peerKeys.reports)
}

// LoadKeyReports must precede SetIdentity or the first SetPeers.
func (t *Transport) LoadKeyReports(encoded []byte) error {
	reports, err := decodeKeyReports(encoded)
	if err != nil {
		return err
	}
	t.peerKeys.mutex.Lock()
	defer t.peerKeys.mutex.Unlock()
	t.peerKeys.reports = reports
	return nil
}
