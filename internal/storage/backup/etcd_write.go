package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// Progress lets the caller of WriteEtcd follow it.
type Progress struct {
	// Pace is called between the steps that precede the first write. It may block, and its error ends the backup.
	Pace func() error
	// Report, if set, is called with the written fraction of the file.
	Report func(fraction float64)
}

// WriteEtcd is WriteCompact in etcd's format. It needs mvcc.OrderBytesPerKey of memory.
func WriteEtcd(destination io.Writer, machine *state.Machine, progress Progress) error {
	capture, view, lostValues, err := openBackupView(machine)
	if err != nil {
		return err
	}
	defer view.Close()
	// etcdctl keeps no file after an error.
	if len(lostValues) > 0 {
		return lostValues[0]
	}
	order, err := view.OrderByRevision(capture.CompactRevision, progress.Pace)
	if err != nil {
		return err
	}
	keys := &keyBucket{order: order, report: progress.Report}
	if err := keys.plan(capture.Revision, progress.Pace); err != nil {
		return err
	}
	buckets, err := encodeEtcdMetadata(capture)
	if err != nil {
		return err
	}

	pageCount := keys.assignPages(boltFirstPage)
	names := []boltPair{{[]byte("key"), keys.encodeBucket()}}
	writers := []func(io.Writer) error{keys.write}
	for _, named := range buckets {
		bucket := newSmallBucket(0, named.pairs)
		pageCount = bucket.assignPages(pageCount)
		names = append(names, boltPair{[]byte(named.name), bucket.encodeBucket()})
		writers = append(writers, bucket.write)
	}
	root := newSmallBucket(boltFlagBucket, names)
	pageCount = root.assignPages(pageCount)

	body := newHashingWriter(destination)
	if _, err := body.Write(encodeBoltStart(&root.boltTree, pageCount)); err != nil {
		return err
	}
	for _, write := range append(writers, root.write) {
		if err := write(body); err != nil {
			return err
		}
	}
	if _, err := body.Write(encodeAppendix(capture)); err != nil {
		return err
	}
	return body.writeTrailer()
}

// keyBucket is etcd's bucket of versions.
type keyBucket struct {
	boltTree
	order  *mvcc.RevisionOrder
	report func(fraction float64)
	// markerRevision, unless it is 0, is that of a last pair that has no key. etcdutl takes the
	// revision from the last pair, and would otherwise bump a lower one.
	markerRevision int64
}

func (b *keyBucket) plan(revision int64, pace func() error) error {
	const paceVersions = 1024
	var key, fields []byte
	versionCount, lastRevision := 0, int64(1)
	err := b.order.ScanLengths(func(version *mvcc.Version, valueLength int) error {
		key, fields = appendEtcdRevision(key[:0], version), appendKeyValueStart(fields[:0], version, valueLength)
		b.addPair(key, len(fields)+valueLength)
		versionCount, lastRevision = versionCount+1, version.ModRevision
		if versionCount%paceVersions != 0 {
			return nil
		}
		return pace()
	})
	if lastRevision < revision {
		b.markerRevision = revision
		b.addPair(b.encodeMarker(), 0)
	}
	return err
}

func (b *keyBucket) encodeMarker() []byte {
	return appendEtcdRevision(nil, &mvcc.Version{ModRevision: b.markerRevision, IsTombstone: true})
}

// write encodes the leaves on several goroutines, which end before it returns.
func (b *keyBucket) write(destination io.Writer) error {
	pool := newEncoderPool(destination)
	defer pool.close()
	for remaining := b.leaves; len(remaining) > 0; {
		count := 0
		for size := 0; count < len(remaining) && size < taskBytes; count++ {
			size += remaining[count].usedBytes
		}
		leaves, isLast := remaining[:count], count == len(remaining)
		remaining = remaining[count:]
		if err := pool.submit(func(pages []byte, _ int) ([]byte, error) { return b.encodeLeaves(pages, leaves, isLast) }); err != nil {
			return err
		}
		if b.report != nil {
			b.report(1 - float64(len(remaining))/float64(len(b.leaves)))
		}
	}
	if err := pool.flush(); err != nil {
		return err
	}
	return b.writeBranches(destination)
}

func (b *keyBucket) encodeLeaves(pages []byte, leaves []boltNode, isLast bool) (result []byte, err error) {
	encoder := leafEncoder{pages: pages, leaves: leaves}
	hasMarker := isLast && b.markerRevision != 0
	versionCount := 0
	for _, leaf := range leaves {
		versionCount += leaf.elementCount
	}
	if hasMarker {
		versionCount--
	}
	if versionCount > 0 {
		err = b.encodeVersions(&encoder, versionCount)
	}
	if err == nil && hasMarker {
		_, err = encoder.addPair(0, b.encodeMarker(), 0)
	}
	return encoder.getPages(), err
}

func (b *keyBucket) encodeVersions(encoder *leafEncoder, versionCount int) error {
	first, err := decodeEtcdRevision(encoder.leaves[0].firstKey)
	if err != nil {
		return err
	}
	var key, fields []byte
	return b.order.Scan(first.ModRevision, first.Sequence, versionCount, func(version *mvcc.Version) error {
		key, fields = appendEtcdRevision(key[:0], version), appendKeyValueStart(fields[:0], version, len(version.Value))
		value, err := encoder.addPair(0, key, len(fields)+len(version.Value))
		if err != nil {
			return fmt.Errorf("key %q: %w", version.Key, err)
		}
		copy(value[copy(value, fields):], version.Value)
		return nil
	})
}

func appendEtcdRevision(destination []byte, version *mvcc.Version) []byte {
	destination = append(binary.BigEndian.AppendUint64(destination, uint64(version.ModRevision)), '_')
	destination = binary.BigEndian.AppendUint64(destination, uint64(version.Sequence))
	if version.IsTombstone {
		return append(destination, 't')
	}
	return destination
}

// appendKeyValueStart appends an mvccpb.KeyValue up to the bytes of its value, which come last.
func appendKeyValueStart(destination []byte, version *mvcc.Version, valueLength int) []byte {
	destination = protowire.AppendBytes(protowire.AppendTag(destination, keyField, protowire.BytesType), version.Key)
	if version.IsTombstone {
		return destination
	}
	destination = appendVarintField(destination, createRevisionField, version.CreateRevision)
	destination = appendVarintField(destination, modRevisionField, version.ModRevision)
	destination = appendVarintField(destination, versionField, version.Version)
	destination = appendVarintField(destination, leaseField, version.Lease)
	if valueLength == 0 {
		return destination
	}
	return protowire.AppendVarint(protowire.AppendTag(destination, valueField, protowire.BytesType), uint64(valueLength))
}

func appendVarintField(destination []byte, number protowire.Number, value int64) []byte {
	if value == 0 {
		return destination
	}
	return protowire.AppendVarint(protowire.AppendTag(destination, number, protowire.VarintType), uint64(value))
}

type namedBucket struct {
	name  string
	pairs []boltPair
}

// encodeEtcdMetadata returns the buckets other than "key". It names no storage version, so etcd 3.5 to 3.7 accept them.
func encodeEtcdMetadata(capture *state.Capture) ([]namedBucket, error) {
	var meta, leases, users, roles []boltPair
	// etcd has no revision gaps. Only a compaction ends the watches that hold a skipped revision.
	if compactRevision := max(capture.CompactRevision, capture.RevisionGaps.GetLatestEnd()); compactRevision > 0 {
		encoded := appendEtcdRevision(nil, &mvcc.Version{ModRevision: compactRevision})
		meta = []boltPair{{[]byte("scheduledCompactRev"), encoded}, {[]byte("finishedCompactRev"), encoded}}
	}
	for _, granted := range capture.Leases.List() {
		encoded := appendVarintField(appendVarintField(nil, 1, granted.ID), 2, granted.TTL)
		leases = append(leases, boltPair{binary.BigEndian.AppendUint64(nil, uint64(granted.ID)), encoded})
	}
	var marshalErr error
	marshalPair := func(name []byte, record proto.Message) boltPair {
		encoded, err := proto.Marshal(record)
		marshalErr = errors.Join(marshalErr, err)
		return boltPair{name, encoded}
	}
	userRecords, roleRecords := capture.Auth.ExportRecords()
	for _, user := range userRecords {
		users = append(users, marshalPair(user.Name, user))
	}
	for _, role := range roleRecords {
		roles = append(roles, marshalPair(role.Name, role))
	}
	settings := []boltPair{
		{[]byte("authEnabled"), wire.AppendBool(nil, capture.Auth.IsEnabled())},
		{[]byte("authRevision"), binary.BigEndian.AppendUint64(nil, capture.Auth.Revision())},
	}
	return []namedBucket{
		{"meta", meta}, {"lease", leases}, {"auth", settings}, {"authUsers", users}, {"authRoles", roles},
		{"alarm", nil}, {"cluster", nil}, {"members", nil}, {"members_removed", nil},
	}, marshalErr
}
