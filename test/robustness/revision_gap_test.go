package robustness

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/tests/v3/robustness/model"
	"go.etcd.io/etcd/tests/v3/robustness/report"
)

// minJumpedRevision is above every revision before the power loss, and below every later one.
const minJumpedRevision = 1_000_000_000

// closeRevisionGap renumbers the revisions that follow the power loss, because etcd's model has no gaps. An event that
// observer missed beside the gap still fails the validation, because its response then shares a revision with another.
func closeRevisionGap(t *testing.T, reports []report.ClientReport, observer *model.WatchOperation) {
	var lastRevision, gapEnd int64
	for _, response := range observer.Responses {
		for _, event := range response.Events {
			if event.Revision < minJumpedRevision {
				lastRevision = event.Revision
			} else if gapEnd == 0 {
				gapEnd = event.Revision - 1
			}
		}
	}
	if gapEnd == 0 {
		t.Fatalf("the revision did not jump after the power loss; the last one is %d", lastRevision)
	}
	for _, clientReport := range reports {
		for index := range clientReport.Watch {
			watch := &clientReport.Watch[index]
			start := watch.Request.Revision
			hasEvents := slices.ContainsFunc(watch.Responses, func(response model.WatchResponse) bool { return len(response.Events) > 0 })
			if hasEvents && lastRevision+1 < start && start < gapEnd {
				t.Errorf("a watch from revision %d got events, although the revisions between %d and %d were skipped", start, lastRevision, gapEnd)
			}
			// The gap's end has the keys of lastRevision, but not its events.
			if start == gapEnd {
				watch.Request.Revision++
			}
		}
	}
	mapRevisions(reflect.ValueOf(reports), func(revision int64) int64 {
		if revision < minJumpedRevision {
			return revision
		}
		return lastRevision + max(revision-gapEnd, 0)
	})
}

// mapRevisions applies convert to each field under value whose name ends with "Revision". It can visit a shared one twice.
func mapRevisions(value reflect.Value, convert func(int64) int64) {
	switch value.Kind() {
	case reflect.Pointer:
		mapRevisions(value.Elem(), convert)
	case reflect.Interface:
		if !value.IsNil() {
			copied := reflect.New(value.Elem().Type()).Elem()
			copied.Set(value.Elem())
			mapRevisions(copied, convert)
			value.Set(copied)
		}
	case reflect.Slice:
		for index := range value.Len() {
			mapRevisions(value.Index(index), convert)
		}
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if strings.HasSuffix(field.Name, "Revision") && fieldValue.CanInt() {
				fieldValue.SetInt(convert(fieldValue.Int()))
			} else if field.IsExported() {
				mapRevisions(fieldValue, convert)
			}
		}
	}
}
