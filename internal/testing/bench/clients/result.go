package clients

import (
	"fmt"
	"maps"
	"regexp"
	"sync"
)

// maxDistinctErrors bounds Result.Errors. Further messages are only counted.
const maxDistinctErrors = 10

// addressPattern matches what would make the errors of each connection distinct.
var addressPattern = regexp.MustCompile(`[0-9.]{7,}:[0-9]+`)

// Result holds the sums over the clients of one kind.
type Result struct {
	Kind        Kind  `json:"kind"`
	Calls       int64 `json:"calls"`
	FailedCalls int64 `json:"failed_calls"`
	LostLeases  int64 `json:"lost_leases"`
	// EndedWatches counts the ends that the application sees. It then creates the watch again.
	EndedWatches int64 `json:"ended_watches"`
	// FailedRenewals is the same for renewals.
	FailedRenewals int64 `json:"failed_renewals"`
	// Events counts the events of the watches, of which WrongEvents follow a gap or are duplicates.
	Events      int64 `json:"events"`
	WrongEvents int64 `json:"wrong_events"`
	// Errors counts the failed calls and renewals and the ended watches by message.
	Errors map[string]int64 `json:"errors,omitempty"`
}

// recorder is safe for concurrent use.
type recorder struct {
	mutex  sync.Mutex
	result Result
}

func (r *recorder) recordCall(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Calls++
	if err != nil {
		r.result.FailedCalls++
		r.countMessage(err.Error())
	}
}

func (r *recorder) recordWatchEnd(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.EndedWatches++
	r.countMessage(fmt.Sprint("watch: ", err))
}

func (r *recorder) recordRenewalFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.FailedRenewals++
	r.countMessage(fmt.Sprint("renewal: ", err))
}

// watchRecorder checks the events of one watch on one key.
type watchRecorder struct {
	recorder    *recorder
	lastVersion int64
}

func (w *watchRecorder) recordEvent(version int64) {
	r := w.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Events++
	if version == 0 || w.lastVersion != 0 && version != w.lastVersion+1 {
		r.result.WrongEvents++
	}
	w.lastVersion = version
}

func (r *recorder) countMessage(message string) {
	message = fmt.Sprintf("%.160s", addressPattern.ReplaceAllString(message, "ADDRESS"))
	if counts := r.result.Errors; counts[message] > 0 || len(counts) < maxDistinctErrors {
		counts[message]++
	}
}

func (r *recorder) setLostLeases(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.LostLeases = int64(count)
}

func (r *recorder) getResult() Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.result
	result.Errors = maps.Clone(result.Errors)
	return result
}
