package limit

import (
	"iter"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// Table is an immutable set of limits. A nil Table is empty.
type Table struct {
	// limits is sorted by subject, and not empty. A limit that no change touches keeps its address in later Tables.
	limits   []*Limit
	byPrefix keyrange.PrefixMap[*Limit]
	byUser   map[string]*Limit
}

func newTable(limits []*Limit) *Table {
	if len(limits) == 0 {
		return nil
	}
	table, byPrefix := &Table{limits: limits, byUser: map[string]*Limit{}}, map[keyrange.Prefix]*Limit{}
	for _, limit := range limits {
		if limit.User != "" {
			table.byUser[limit.User] = limit
		} else {
			byPrefix[limit.Prefix] = limit
		}
	}
	table.byPrefix = keyrange.NewPrefixMap(byPrefix)
	return table
}

// List returns the limits of prefixes and then those of users, in order. The caller must not modify them.
func (t *Table) List() []*Limit {
	if t == nil {
		return nil
	}
	return t.limits
}

// GetUserLimit returns nil if user has no limit.
func (t *Table) GetUserLimit(user []byte) *Limit {
	if t == nil {
		return nil
	}
	return t.byUser[string(user)]
}

// IterateMatches yields the limits of the prefixes of key and then that of user. Either may be empty.
func (t *Table) IterateMatches(key, user []byte) iter.Seq[*Limit] {
	return func(yield func(*Limit) bool) {
		if t == nil {
			return
		}
		for limit := range t.byPrefix.IterateMatches(key) {
			if !yield(limit) {
				return
			}
		}
		if limit := t.byUser[string(user)]; limit != nil {
			yield(limit)
		}
	}
}

// IsCritical reports whether user or any prefix of key has PriorityCritical.
func (t *Table) IsCritical(key, user []byte) bool {
	_, isCritical := t.FindCritical(key, user)
	return isCritical
}

// FindCritical is IsCritical, and also returns the length of a prefix of key that suffices for it.
func (t *Table) FindCritical(key, user []byte) (prefixLength int, isCritical bool) {
	for limit := range t.IterateMatches(key, user) {
		if limit.IsCritical() {
			prefixLength, isCritical = len(limit.Prefix), true
		}
	}
	return prefixLength, isCritical
}

// WithChange returns the Table that results from change. Its errors are for the client.
func (t *Table) WithChange(change Change) (*Table, error) {
	if err := change.Validate(); err != nil {
		return t, status.Error(codes.InvalidArgument, err.Error())
	}
	limits, changed := slices.Clone(t.List()), Limit{Subject: change.Subject}
	index, exists := slices.BinarySearchFunc(limits, change.Subject, func(limit *Limit, subject Subject) int { return compareSubjects(limit.Subject, subject) })
	if exists {
		changed = *limits[index]
		limits = slices.Delete(limits, index, index+1)
	} else if change.IsRemoval {
		return t, status.Errorf(codes.NotFound, "%v has no limit", change.Subject)
	}
	changed.merge(&change.Limit)
	if change.IsRemoval || changed == (Limit{Subject: change.Subject}) {
		return newTable(limits), nil
	}
	if len(limits) >= MaxLimitCount {
		return t, status.Errorf(codes.FailedPrecondition, "the cluster has the maximum of %d limits", MaxLimitCount)
	}
	return newTable(slices.Insert(limits, index, &changed)), nil
}

func (l *Limit) merge(change *Limit) {
	for quantity, field := range l.ListValues() {
		if value := change.GetValue(Quantity(quantity)); value != nil && *value == Unlimited {
			*field = nil
		} else if value != nil {
			*field = new(*value)
		}
	}
	if change.IsCritical() {
		l.Priority = PriorityCritical
	} else if change.Priority == PriorityNormal {
		l.Priority = ""
	}
}
