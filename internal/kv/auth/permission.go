package auth

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"go.etcd.io/etcd/api/v3/authpb"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// Permission gives read access, write access or both to a key range.
type Permission struct {
	Type authpb.Permission_Type
	keyrange.Range
}

func (p Permission) isValid() bool {
	_, isKnownType := authpb.Permission_Type_name[int32(p.Type)]
	return isKnownType && len(p.Key) > 0 && !p.IsEmpty()
}

func comparePermissions(left, right Permission) int {
	return cmp.Or(bytes.Compare(left.Key, right.Key), bytes.Compare(left.End, right.End))
}

// interval is the half-open key range [start, end). A nil end is unbounded.
type interval struct{ start, end []byte }

// intervalSet is sorted, and its intervals neither overlap nor touch.
type intervalSet []interval

// newIntervalSet merges the ranges of the sorted permissions that give access.
// accessKind selects one set of roleIntervals.
type accessKind uint8

const (
	accessRead accessKind = iota
	accessWrite
	accessStoredWrite
	accessKindCount
)

type roleIntervals [accessKindCount]intervalSet

// newRoleIntervals omits the invalid permissions that release 0.2.0 imported from etcd, where they grant nothing.
func newRoleIntervals(permissions []Permission) *roleIntervals {
	valid := slices.DeleteFunc(slices.Clone(permissions), func(permission Permission) bool { return !permission.isValid() })
	return &roleIntervals{
		accessRead: newIntervalSet(valid, authpb.Permission_READ), accessWrite: newIntervalSet(valid, authpb.Permission_WRITE),
		accessStoredWrite: newIntervalSet(permissions, authpb.Permission_WRITE),
	}
}

func newIntervalSet(permissions []Permission, access authpb.Permission_Type) intervalSet {
	var set intervalSet
	for _, permission := range permissions {
		if permission.Type != access && permission.Type != authpb.Permission_READWRITE || permission.IsEmpty() {
			continue
		}
		next := interval{start: permission.Key, end: permission.End}
		if permission.IsSingleKey() {
			next.end = slices.Concat(permission.Key, []byte{0})
		} else if permission.IsUnbounded() {
			next.end = nil
		}
		if len(set) == 0 {
			set = append(set, next)
			continue
		}
		switch last := &set[len(set)-1]; {
		case last.end == nil:
			return set
		case bytes.Compare(next.start, last.end) > 0:
			set = append(set, next)
		case next.end == nil || bytes.Compare(next.end, last.end) > 0:
			last.end = next.end
		}
	}
	return set
}

// find returns the interval that contains key, or nil.
func (s intervalSet) find(key []byte) *interval {
	index := sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].start, key) > 0 }) - 1
	if index < 0 || s[index].end != nil && bytes.Compare(key, s[index].end) >= 0 {
		return nil
	}
	return &s[index]
}

// CanRead reports whether the roles of user together permit reading all of keys.
func (s *State) CanRead(user *User, keys keyrange.Range) bool {
	return s.isCovered(user, keys, accessRead)
}

// CanWrite reports whether the roles of user together permit writing all of keys.
func (s *State) CanWrite(user *User, keys keyrange.Range) bool {
	return s.isCovered(user, keys, accessWrite)
}

// CanWriteAsStored is CanWrite with invalid permissions too. The state machine repeats a
// caller's check with it, because a command must have the same result in every release.
func (s *State) CanWriteAsStored(user *User, keys keyrange.Range) bool {
	return s.isCovered(user, keys, accessStoredWrite)
}

// isCovered advances from keys.Key through permitted intervals until it passes
// keys.End or reaches a key that no role permits. An empty range needs
// permission for its first key.
func (s *State) isCovered(user *User, keys keyrange.Range, access accessKind) bool {
	if user.IsRoot() {
		return true
	}
	for position := keys.Key; ; {
		found := s.findInterval(user, position, access)
		switch {
		case found == nil:
			return false
		case found.end == nil, keys.IsSingleKey():
			return true
		case !keys.IsUnbounded() && bytes.Compare(found.end, keys.End) >= 0:
			return true
		}
		position = found.end
	}
}

func (s *State) findInterval(user *User, key []byte, access accessKind) *interval {
	for _, name := range user.Roles {
		if found := s.GetRole(name).getIntervals()[access].find(key); found != nil {
			return found
		}
	}
	return nil
}
