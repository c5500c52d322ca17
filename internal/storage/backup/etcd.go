package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// An etcd snapshot is a bbolt database and its SHA-256. These buckets are read and written:
//
//	key        revision -> mvccpb.KeyValue
//	meta       "scheduledCompactRev", "finishedCompactRev" -> revision
//	lease      ID -> protobuf message with field 1 the ID and field 2 the TTL
//	auth       "authEnabled" -> 1 byte, "authRevision" -> 8 bytes, big-endian
//	authUsers  name -> authpb.User
//	authRoles  name -> authpb.Role
//
// A revision is: main 8 bytes, big-endian | '_' | sub 8 bytes | 't' for a tombstone.
const etcdRevisionBytes = 17

// These are the fields of mvccpb.KeyValue.
const (
	keyField = iota + 1
	createRevisionField
	modRevisionField
	versionField
	valueField
	leaseField
)

// progressVersions are read between two reports of progress.
const progressVersions = 64

// readEtcdSnapshot reads the database at path, whose content is file, and calls
// visit for each version in revision order.
func readEtcdSnapshot(path string, file *io.SectionReader, visit func(mvcc.Version) error, report func(fraction float64)) (capture *state.Capture, err error) {
	// bbolt maps the file and panics on an invalid page, which a file that has
	// no checksum can contain.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			capture, err = nil, fmt.Errorf("corrupt etcd database: %v", cause)
		}
	}()
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if errors.Is(err, bbolterrors.ErrTimeout) {
		return nil, errors.New("a running etcd has locked the database: stop it, or use etcdctl snapshot save")
	} else if err != nil {
		return nil, fmt.Errorf("neither a steadykv backup nor an etcd snapshot: %w", err)
	}
	defer database.Close()
	err = database.View(func(transaction *bbolt.Tx) error {
		if transaction.Size() > file.Size() {
			return fmt.Errorf("truncated etcd database: %d bytes, expected %d", file.Size(), transaction.Size())
		}
		if transaction.Bucket([]byte("key")) == nil || transaction.Bucket([]byte("meta")) == nil {
			return errors.New(`not an etcd database: bucket "key" or "meta" is missing`)
		}
		capture, err = readAppendix(file, transaction)
		if err == nil && capture == nil {
			capture, err = readEtcdMetadata(transaction)
		}
		if err != nil {
			return err
		}
		lastRevision, err := scanEtcdVersions(transaction, visit, report)
		capture.Revision = max(1, lastRevision, capture.Revision, capture.CompactRevision)
		return err
	})
	return capture, err
}

// scanEtcdBucket visits the pairs of the bucket with name, if it exists.
func scanEtcdBucket(transaction *bbolt.Tx, name string, visit func(key, value []byte) error) error {
	bucket := transaction.Bucket([]byte(name))
	if bucket == nil {
		return nil
	}
	return bucket.ForEach(func(key, value []byte) error {
		if err := visit(key, value); err != nil {
			return fmt.Errorf("bucket %q, key %q: %w", name, key, err)
		}
		return nil
	})
}

func scanEtcdVersions(transaction *bbolt.Tx, visit func(mvcc.Version) error, report func(fraction float64)) (lastRevision int64, err error) {
	versionCount, visitedCount := transaction.Bucket([]byte("key")).Stats().KeyN, 0
	var nextSequence uint32
	err = scanEtcdBucket(transaction, "key", func(key, value []byte) error {
		version, err := decodeEtcdVersion(key, value)
		if err != nil {
			return err
		}
		visitedCount++
		if visitedCount%progressVersions == 0 {
			report(float64(visitedCount) / float64(versionCount))
		}
		if version.ModRevision != lastRevision {
			lastRevision, nextSequence = version.ModRevision, 0
		}
		if len(version.Key) == 0 {
			// A record without a key only holds the revision, for example after etcdutl's --bump-revision.
			return nil
		}
		// The store needs consecutive sequences. etcd's sub-revisions have gaps where
		// an older release removed the tombstones of the compact revision.
		version.Sequence = nextSequence
		nextSequence++
		return visit(version)
	})
	return lastRevision, err
}

// decodeEtcdVersion decodes a pair of the bucket "key". Unlike proto.Unmarshal, it copies nothing.
func decodeEtcdVersion(key, value []byte) (mvcc.Version, error) {
	version, err := decodeEtcdRevision(key)
	if err != nil {
		return mvcc.Version{}, err
	}
	end := 0
	for field := range wire.IterateFields(value) {
		end = field.End
		switch {
		case field.Number == keyField:
			version.Key = field.Bytes
		case version.IsTombstone:
		case field.Number == createRevisionField:
			version.CreateRevision = int64(field.Varint)
		case field.Number == versionField:
			version.Version = int64(field.Varint)
		case field.Number == valueField:
			version.Value = field.Bytes
		case field.Number == leaseField:
			version.Lease = int64(field.Varint)
		}
	}
	if end != len(value) {
		return mvcc.Version{}, fmt.Errorf("malformed field at offset %d of %d", end, len(value))
	}
	return version, nil
}

func decodeEtcdRevision(encoded []byte) (mvcc.Version, error) {
	isTombstone := len(encoded) == etcdRevisionBytes+1 && encoded[etcdRevisionBytes] == 't'
	if len(encoded) != etcdRevisionBytes && !isTombstone || encoded[8] != '_' {
		return mvcc.Version{}, errors.New("malformed revision")
	}
	main := binary.BigEndian.Uint64(encoded)
	if main > math.MaxInt64 {
		return mvcc.Version{}, fmt.Errorf("revision %d is out of range", main)
	}
	return mvcc.Version{ModRevision: int64(main), Sequence: uint32(binary.BigEndian.Uint64(encoded[9:])), IsTombstone: isTombstone}, nil
}

func readEtcdMetadata(transaction *bbolt.Tx) (*state.Capture, error) {
	capture := &state.Capture{CompactRevision: -1, Metadata: state.Metadata{Leases: &lease.Table{}}}
	var authErr error
	capture.Auth, authErr = readEtcdAuth(transaction)
	return capture, errors.Join(
		authErr,
		scanEtcdBucket(transaction, "meta", func(key, value []byte) error {
			if string(key) != "scheduledCompactRev" && string(key) != "finishedCompactRev" {
				return nil
			}
			revision, err := decodeEtcdRevision(value)
			capture.CompactRevision = max(capture.CompactRevision, revision.ModRevision)
			return err
		}),
		scanEtcdBucket(transaction, "lease", func(_, value []byte) error {
			if decoded := decodeEtcdLease(value); !decoded.IsValid() || !capture.Leases.Add(decoded) {
				return fmt.Errorf("invalid or duplicate lease with ID %d and TTL %d", decoded.ID, decoded.TTL)
			}
			return nil
		}),
	)
}

// decodeEtcdLease returns an invalid lease if encoded is malformed. The
// message type is in etcd's server module, which is not linked.
func decodeEtcdLease(encoded []byte) (decoded lease.Lease) {
	for len(encoded) > 0 {
		number, _, fieldLength := protowire.ConsumeField(encoded)
		if fieldLength < 0 {
			return lease.Lease{}
		}
		switch value, _ := protowire.ConsumeVarint(encoded[protowire.SizeTag(number):]); number {
		case 1:
			decoded.ID = int64(value)
		case 2:
			decoded.TTL = int64(value)
		}
		encoded = encoded[fieldLength:]
	}
	return decoded
}

func readEtcdAuth(transaction *bbolt.Tx) (*auth.State, error) {
	var (
		isEnabled bool
		revision  uint64
		users     []*authpb.User
		roles     []*authpb.Role
	)
	userNames, roleNames := nameSet{}, nameSet{}
	err := errors.Join(
		scanEtcdBucket(transaction, "auth", func(key, value []byte) error {
			switch {
			case string(key) == "authEnabled" && len(value) == 1:
				isEnabled = value[0] != 0
			case string(key) == "authRevision" && len(value) == 8:
				revision = binary.BigEndian.Uint64(value)
			default:
				return fmt.Errorf("unknown auth setting of %d bytes", len(value))
			}
			return nil
		}),
		scanEtcdBucket(transaction, "authUsers", func(_, value []byte) (err error) {
			user := &authpb.User{}
			if err = decodeEtcdUser(value, user); err == nil {
				user.Name, err = userNames.addName(user.Name)
			}
			users = append(users, user)
			return err
		}),
		scanEtcdBucket(transaction, "authRoles", func(_, value []byte) (err error) {
			role := &authpb.Role{}
			if err = proto.Unmarshal(value, role); err == nil {
				role.Name, err = roleNames.addName(role.Name)
			}
			roles = append(roles, role)
			return err
		}),
	)
	return auth.ImportState(isEnabled, revision, users, roles), err
}
