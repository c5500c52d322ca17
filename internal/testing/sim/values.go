package sim

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/storage"
)

// minCorruptedValueBytes, without trailing zeros, make a value unique among the bytes of a disk.
const minCorruptedValueBytes = 12

// valuePeers implements mvcc.Peers.
type valuePeers struct{ *process }

func (p valuePeers) ListPeers() (ids []uint64, isComplete bool) { return p.replica.ListPeers() }

func (p valuePeers) FetchValues(id uint64, request []byte) ([]byte, error) {
	peer := p.getHost(id)
	if !p.canCall(peer) {
		return nil, errors.New("the peer is unreachable")
	}
	p.count("values requested from a peer")
	return peer.process.machine.Store().ServeValues(request)
}

// valueCorruption lists the values that faults have corrupted, on one member each or on all.
// Once there is one, no member loses its data, because it may have the last copy.
type valueCorruption struct {
	repairable, lost [][]byte
	// lostVersions have a repairable value, which the other members store only for another version.
	lostVersions []*mvccpb.KeyValue
}

func (d *valueCorruption) isPresent() bool { return len(d.repairable)+len(d.lost) > 0 }

func containsValue(values [][]byte, value []byte) bool {
	return slices.ContainsFunc(values, func(other []byte) bool { return bytes.Equal(other, value) })
}

func (d *valueCorruption) isLost(keyValue *mvccpb.KeyValue) bool {
	return containsValue(d.lost, keyValue.GetValue()) || slices.ContainsFunc(d.lostVersions, func(lost *mvccpb.KeyValue) bool {
		return lost.ModRevision == keyValue.GetModRevision() && bytes.Equal(lost.Key, keyValue.GetKey())
	})
}

// segmentFile is a segment of which recovery reads nothing, so that any corruption to it affects only values.
type segmentFile struct {
	disk    *vfs.Memory
	path    string
	content []byte
}

func (h *host) listUnreplayedSegments() (files []segmentFile) {
	clone, isRead := h.disk.Clone(), map[string]bool{}
	clone.SetReadHook(func(operation vfs.Operation, path string) error {
		isRead[path] = isRead[path] || operation == vfs.OperationRead
		return nil
	})
	config := h.parameters.storage
	config.FS, config.RunID = clone, 1
	store, err := storage.Open(config)
	if err != nil {
		h.fail("recovery", "a copy of the disk of member %d does not open: %v", h.id, err)
	}
	store.CloseWithoutFlush()
	directory := filepath.Join(config.Directory, storage.MemberDirectoryName, "segments")
	names, _ := clone.List(directory) // The clone has no faults.
	for _, name := range names {
		if path := filepath.Join(directory, name); !isRead[path] {
			content, _ := vfs.ReadFile(clone, path)
			files = append(files, segmentFile{h.disk, path, content})
		}
	}
	return files
}

// injectSegmentLoss shortens or deletes a segment whose values another member has.
func (h *host) injectSegmentLoss() bool {
	hasOtherCopy := func(p *process) bool {
		return p != nil && p.host != h && !p.corruption.isPresent() && p.machine.Store().HasCompleteHistory() && p.storage.IsTransferDurable()
	}
	if h.process == nil || h.corruption.isPresent() || !h.canLoseData(false) || !slices.ContainsFunc(h.listMembers(), hasOtherCopy) {
		return false
	}
	files := h.listUnreplayedSegments()
	if len(files) == 0 {
		return false
	}
	h.injectCrash()
	h.corruption.isCorrupt = true
	h.disk.SetHook(nil)
	h.disk.SetReadHook(nil)
	defer h.installDisk(h.disk)
	file := choose(h.simulation, files...)
	if h.drawBool(0.5) {
		return h.disk.Remove(file.path) == nil
	}
	handle, err := h.disk.Open(file.path, 0)
	return err == nil && errors.Join(handle.Truncate(h.random.Int64N(int64(len(file.content)))), handle.Close()) == nil
}

// listCorruptibleValues returns the segments of each member, and the retained values that all have in them.
func (s *simulation) listCorruptibleValues() (segments [][]segmentFile, values [][]byte) {
	members := s.listMembers()
	if s.faults.changesMembership || slices.ContainsFunc(members, func(p *process) bool {
		return p == nil || p.corruption.isPresent() || p.replaced != nil
	}) {
		return nil, nil
	}
	m, corruption := &s.oracle.model, &s.faults.values
	// Current values are listed twice, and so are chosen more often.
	retained := m.readRange([]byte(firstKey), []byte(endKey), m.revision)
	for _, event := range m.listEvents([]byte(firstKey), []byte(endKey), m.compactRevision, m.revision) {
		retained = append(retained, event.Kv)
	}
	for _, keyValue := range retained {
		if len(bytes.TrimRight(keyValue.Value, "\x00")) >= minCorruptedValueBytes && !corruption.isLost(keyValue) && !containsValue(corruption.repairable, keyValue.Value) {
			values = append(values, keyValue.Value)
		}
	}
	for i := 0; i < len(members) && len(values) > 0; i++ {
		files := members[i].listUnreplayedSegments()
		segments, values = append(segments, files), slices.DeleteFunc(values, func(value []byte) bool {
			return !slices.ContainsFunc(files, func(file segmentFile) bool { return bytes.Contains(file.content, value) })
		})
	}
	return segments, values
}

func (s *simulation) corruptValue(files []segmentFile, value []byte) {
	for _, file := range files {
		if offset := bytes.Index(file.content, value); offset >= 0 {
			_ = file.disk.CorruptByte(file.path, int64(offset+s.random.IntN(len(value)))) // The offset is in the file.
		}
	}
}

// injectValueCorruption corrupts different values on every member.
func (h *host) injectValueCorruption() bool {
	segments, values := h.listCorruptibleValues()
	if len(values) == 0 || len(segments) < 2 {
		return false
	}
	corruption, probability := &h.faults.values, choose(h.simulation, 0.1, 1)
	for i, value := range values {
		if (i == 0 || h.drawBool(probability)) && !containsValue(corruption.repairable, value) {
			index := len(corruption.repairable) % len(segments)
			h.listMembers()[index].recordLossOfEarlierVersions(value)
			h.listMembers()[index].recordLossOfLaterVersions(value)
			h.corruptValue(segments[index], value)
			corruption.repairable = append(corruption.repairable, value)
		}
	}
	// A restart drops the copies in memory.
	return h.injectOnEach(0.7, (*host).injectCrash)
}

// injectValueLoss corrupts one value on every member.
func (h *host) injectValueLoss() bool {
	segments, values := h.listCorruptibleValues()
	if len(values) == 0 {
		return false
	}
	lost := values[h.random.IntN(1+h.random.IntN(len(values)))]
	for _, files := range segments {
		h.corruptValue(files, lost)
	}
	h.faults.values.lost = append(h.faults.values.lost, lost)
	return h.injectOnEach(choose(h.simulation, 0.5, 1), (*host).injectCrash)
}

// recordLossOfOnlyCopy marks a value as lost if the corrupt byte at offset is in it, and every other member runs without that version.
func (h *host) recordLossOfOnlyCopy(path string, offset int64) {
	content, err := vfs.ReadFile(h.disk.Clone(), path)
	if err != nil || slices.ContainsFunc(h.listMembers(), func(p *process) bool { return p == nil || p.host != h && p.machine.Store().HasCompleteHistory() }) {
		return
	}
	content[offset] ^= 0xff
	m := &h.oracle.model
	for _, event := range m.listEvents([]byte(firstKey), []byte(endKey), m.compactRevision, m.revision) {
		value := event.Kv.Value
		if len(bytes.TrimRight(value, "\x00")) < minCorruptedValueBytes {
			continue
		}
		surrounding := content[max(0, int(offset)-len(value)+1):min(len(content), int(offset)+len(value))]
		if bytes.Contains(surrounding, value) && !slices.ContainsFunc(h.listMembers(), func(p *process) bool { return p.host != h && p.countStoredCopies(value) > 0 }) {
			h.faults.values.lost = append(h.faults.values.lost, value)
			h.count("corruption of the only copy")
		}
	}
}

// recordLossOfEarlierVersions precedes corruption to value on h. A put with IgnoreValue repeats a value in a later version.
// It marks the oldest versions with value as lost, as many as every other member has yet to backfill.
func (h *host) recordLossOfEarlierVersions(value []byte) {
	others := slices.DeleteFunc(h.listMembers(), func(p *process) bool { return p.host == h })
	if slices.ContainsFunc(others, func(p *process) bool { return p.machine.Store().HasCompleteHistory() }) {
		return
	}
	m := &h.oracle.model
	versions := m.readRange([]byte(firstKey), []byte(endKey), m.compactRevision-1)
	for _, event := range m.listEvents([]byte(firstKey), []byte(endKey), m.compactRevision, m.revision) {
		versions = append(versions, event.Kv)
	}
	versions = slices.DeleteFunc(versions, func(keyValue *mvccpb.KeyValue) bool { return !bytes.Equal(keyValue.Value, value) })
	missingCount := len(versions)
	for _, p := range others {
		// p has every version that is current after its gap, or that is written later.
		_, gapEnd := p.machine.Store().GetHistoryGap()
		heldIndex := slices.IndexFunc(versions, func(keyValue *mvccpb.KeyValue) bool {
			return keyValue.ModRevision > gapEnd || m.getVersion(string(keyValue.Key), gapEnd).GetModRevision() == keyValue.ModRevision
		})
		missingCount = min(missingCount, len(versions)-p.countStoredCopies(value))
		if gapEnd != 0 && heldIndex >= 0 {
			missingCount = min(missingCount, heldIndex)
		}
	}
	if missingCount > 0 {
		h.faults.values.lostVersions = append(h.faults.values.lostVersions, versions[:missingCount]...)
		h.count("damage to the only copy of a version")
	}
}

// recordLossOfLaterVersions precedes corruption to value on p. If p is the single voter, it marks the versions with value that no learner has applied as lost.
func (p *process) recordLossOfLaterVersions(value []byte) {
	if configuration := p.status.Configuration; configuration.CountVoters() > 1 || !configuration.IsVoter(p.id) {
		return
	}
	var copiedRevision int64
	for _, other := range p.listMembers() {
		if other != p {
			copiedRevision = max(copiedRevision, other.machine.Store().Revision())
		}
	}
	m := &p.oracle.model
	for _, event := range m.listEvents([]byte(firstKey), []byte(endKey), copiedRevision+1, m.revision) {
		if bytes.Equal(event.Kv.Value, value) {
			p.faults.values.lostVersions = append(p.faults.values.lostVersions, event.Kv)
			p.count("damage to the only copy of a version")
		}
	}
}

func (h *host) countStoredCopies(value []byte) (copyCount int) {
	clone, directory := h.disk.Clone(), filepath.Join(h.parameters.storage.Directory, storage.MemberDirectoryName, "segments")
	names, _ := clone.List(directory) // The clone has no faults.
	for _, name := range names {
		content, _ := vfs.ReadFile(clone, filepath.Join(directory, name))
		copyCount += bytes.Count(content, value)
	}
	return copyCount
}

// isLostValueError reports whether err is about a value that a fault has corrupted on every member.
func (s *simulation) isLostValueError(err error) bool {
	unreadable, isValueError := errors.AsType[*mvcc.ValueError](err)
	return isValueError && s.faults.values.isLost(s.oracle.model.getVersion(string(unreadable.Key), unreadable.Revision))
}

// isLocalReadFailure reports whether err sends the request to a peer, or fails it because its value is lost.
func (p *process) isLocalReadFailure(err error) bool {
	if unreadable, _ := errors.AsType[*mvcc.ValueError](err); unreadable != nil && unreadable.IsLost {
		p.checkValueIsLost(unreadable)
	}
	return mvcc.IsLocalFailure(err)
}

// canConfirmLostValues is false if a value is lost and p lacks a peer's health report, as after a start. It then reports the value as unavailable.
func (p *process) canConfirmLostValues() bool {
	_, isComplete := p.replica.ListPeers()
	return isComplete || len(p.faults.values.lost)+len(p.faults.values.lostVersions) == 0
}

func (p *process) checkValueIsLost(unreadable *mvcc.ValueError) {
	if !p.isLostValueError(unreadable) {
		p.fail("no value is lost", "no fault has damaged every copy, but member %d reports that %v", p.id, unreadable)
	}
	p.count("read of a lost value")
}

// waitsForLostValue reports whether the applier of a healthy member needs a faulty one to confirm that a value is lost.
func (s *simulation) waitsForLostValue(isFaulty map[uint64]bool) bool {
	return len(isFaulty) > 0 && slices.ContainsFunc(s.listMembers(), func(p *process) bool {
		return p != nil && !isFaulty[p.id] && s.isLostValueError(p.replica.Applier().GetBlockedEntry().Cause)
	})
}

// checkValueCorruption requires that only injected corruption is taken for corruption.
func (p *process) checkValueCorruption() {
	corruptedCount, repairedCount := p.storage.CountCorruptedValues()
	if corruptedCount+repairedCount > 0 && !p.faults.values.isPresent() && p.counters["fault: "+corruptionFault]+p.counters["fault: "+segmentLossFault] == 0 {
		p.fail("no spurious failure", "every disk is intact, but member %d has %d damaged and %d repaired values", p.id, corruptedCount, repairedCount)
	}
	p.counters["value repaired"] += int(repairedCount - p.repairedValueCount)
	p.repairedValueCount = repairedCount
}

// hasRepairedValues reports whether p has repaired every corrupted value that it has found, unless that may be lost.
func (p *process) hasRepairedValues() bool {
	corruptedCount, _ := p.storage.CountCorruptedValues()
	return corruptedCount == 0 || len(p.faults.values.lost)+len(p.faults.values.lostVersions) > 0 && corruptedCount == p.machine.Store().Stats().UnavailableValues
}

// skipLostValue checks that the next revision of w, which the member has canceled, needs a lost value, and advances w past it.
func (c *watchClient) skipLostValue(w *clientWatch, reason string) {
	events := c.oracle.model.listEvents(w.start, w.end, w.nextRevision, c.oracle.model.revision)
	index := c.findLostEvent(w, events)
	if index < 0 || events[index].Kv.ModRevision != events[0].Kv.ModRevision {
		c.fail("complete watches", "member %d cancels a watch at revision %d, which needs no lost value: %s", c.server.id, w.nextRevision, reason)
	}
	c.count("watch canceled for a lost value")
	w.nextRevision = events[0].Kv.ModRevision + 1
}

// findLostEvent returns the index of the first of events for which w needs a lost value, or -1.
func (c *watchClient) findLostEvent(w *clientWatch, events []*mvccpb.Event) int {
	corruption := &c.faults.values
	return slices.IndexFunc(events, func(event *mvccpb.Event) bool {
		return corruption.isLost(event.Kv) || w.needsPrevious && corruption.isLost(event.PrevKv)
	})
}

// advanceOverFragments checks the events that a proxy had sent as fragments before it moved to a member
// that cancels w. Only a revision that needs a lost value may be incomplete.
func (c *watchClient) advanceOverFragments(w *clientWatch, events []*mvccpb.Event) {
	if len(events) == 0 {
		return
	}
	revision := events[len(events)-1].Kv.ModRevision
	if c.findLostEvent(w, c.oracle.model.listEvents(w.start, w.end, revision, revision)) >= 0 {
		revision--
	}
	c.advance(w, revision, slices.DeleteFunc(events, func(event *mvccpb.Event) bool { return event.Kv.ModRevision > revision }))
}
