package history

import (
	"maps"
	"slices"
	"sort"
)

// model is a reference store that holds every revision of a History.
type model struct {
	versions   map[string][]KeyValue
	sortedKeys []string
}

func newModel(h *History) *model {
	m := &model{versions: map[string][]KeyValue{}}
	for _, version := range h.Initial {
		m.versions[version.Key] = []KeyValue{version}
	}
	for _, change := range h.Changes {
		for _, event := range change.Events {
			m.versions[event.Key] = append(m.versions[event.Key], event.KeyValue)
		}
	}
	m.sortedKeys = slices.Sorted(maps.Keys(m.versions))
	return m
}

// getVersion returns the zero value if key does not exist at revision.
func (m *model) getVersion(key string, revision int64) KeyValue {
	versions := m.versions[key]
	count := sort.Search(len(versions), func(i int) bool { return versions[i].ModRevision > revision })
	if count == 0 || !versions[count-1].exists() {
		return KeyValue{}
	}
	return versions[count-1]
}

// listKeys returns the keys of a range that existed at any revision.
func (m *model) listKeys(key, end string) []string {
	if end == "" {
		return []string{key}
	}
	return m.sortedKeys[sort.SearchStrings(m.sortedKeys, key):sort.SearchStrings(m.sortedKeys, end)]
}

func (m *model) listRange(key, end string, revision int64) []KeyValue {
	var found []KeyValue
	for _, candidate := range m.listKeys(key, end) {
		if version := m.getVersion(candidate, revision); version.exists() {
			found = append(found, version)
		}
	}
	return found
}

// effect is the correct result of an operation.
type effect struct {
	compareFailed bool
	results       []Result
	events        []Event
}

// execute evaluates operation on the state at baseRevision.
func (m *model) execute(operation *Operation, baseRevision int64) effect {
	var e effect
	for _, compare := range operation.Compares {
		e.compareFailed = e.compareFailed || m.getVersion(compare.Key, baseRevision).ModRevision != compare.ModRevision
	}
	for _, request := range operation.getBranch(e.compareFailed) {
		revision := baseRevision
		if request.Revision != 0 {
			revision = request.Revision
		}
		found := m.listRange(request.Key, request.End, revision)
		result := Result{KeyValues: found, Count: int64(len(found))}
		switch request.Kind {
		case KindRange:
			if request.Limit > 0 {
				result.KeyValues = found[:min(request.Limit, result.Count)]
			}
		case KindPut:
			e.events = append(e.events, m.buildPutEvent(request, baseRevision))
			result.Count = 0
			if request.OmitsPrevious {
				result.KeyValues = nil
			}
		case KindDelete:
			e.events = append(e.events, buildDeleteEvents(found, baseRevision+1)...)
		}
		e.results = append(e.results, result)
	}
	return e
}

func (m *model) buildPutEvent(request Request, baseRevision int64) Event {
	previous := m.getVersion(request.Key, baseRevision)
	version := KeyValue{
		Key: request.Key, Value: request.Value, Lease: request.Lease,
		CreateRevision: previous.CreateRevision, ModRevision: baseRevision + 1, Version: previous.Version + 1,
	}
	if !previous.exists() {
		version.CreateRevision = version.ModRevision
	}
	return Event{version, previous}
}

func buildDeleteEvents(deleted []KeyValue, revision int64) []Event {
	var events []Event
	for _, previous := range deleted {
		events = append(events, Event{KeyValue{Key: previous.Key, ModRevision: revision}, previous})
	}
	return events
}
