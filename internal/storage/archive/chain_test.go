package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/backup"
	"steadykv.example/steadykv/internal/testing/require"
)

var testTimeline = timeline{startTime: testTime, clusterID: 1}

// openEmptySegment returns the stream of a full backup without keys.
func openEmptySegment(t *testing.T, clusterID uint64) *backup.SegmentStream {
	machine := state.NewMachine(state.Config{})
	defer machine.Close()
	capture := machine.Capture()
	capture.Position = raft.Position{Index: 1, Term: 1, Configuration: &raft.Configuration{Version: version.Cluster4, Members: []raft.Member{{ID: 1}}}}
	machine.Install(capture)
	const segmentField, zeroBytes = 1001, 27
	call := &pb.SnapshotRequest{}
	call.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, segmentField, protowire.BytesType), append([]byte{1}, make([]byte, zeroBytes)...)))
	var sent bytes.Buffer
	require.NoError(t, backup.WriteSegmentStream(&sent, machine, clusterID, call, func() error { return nil }))
	stream, err := backup.OpenSegmentStream(&sent)
	require.NoError(t, err)
	return stream
}

// putObject stores a valid segment without keys that matches the name of added. Its revisions must equal its log indexes.
func putObject(t *testing.T, store Store, added object) {
	var stored bytes.Buffer
	stream := openEmptySegment(t, added.timeline.clusterID)
	header := &stream.Header
	if !added.isFull() {
		header.Start, header.Capture = header.End, nil
		header.Start.Index, header.Start.Revision = added.startIndex, int64(added.startIndex)
	}
	header.End.Index, header.End.Revision = added.endIndex, added.revision
	require.NoError(t, stream.WriteSegment(&stored))
	require.NoError(t, store.Put(t.Context(), added.getName(), &stored))
}

// newObject returns an object whose revision, and time in seconds, equal endIndex.
func newObject(parent timeline, startIndex, endIndex uint64) object {
	return object{timeline: parent, time: testTime.Add(time.Duration(endIndex) * time.Second), startIndex: startIndex, endIndex: endIndex, revision: int64(endIndex)}
}

// newTestDirectory stores an object of testTimeline for each pair of a start index and an end index.
func newTestDirectory(t *testing.T, indexes ...uint64) Directory {
	store := Directory(t.TempDir())
	for pair := range slices.Chunk(indexes, 2) {
		putObject(t, store, newObject(testTimeline, pair[0], pair[1]))
	}
	return store
}

// corruptObject flips a bit, and keeps the size and the fingerprint.
func corruptObject(t *testing.T, store Directory, corrupted object) {
	path := store.getPath(corrupted.getName())
	info, err := os.Stat(path)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, errors.Join(os.WriteFile(path, content, 0o600), os.Chtimes(path, info.ModTime(), info.ModTime())))
}

func ignoreProgress(string, float64) {}

func verifyTarget(ctx context.Context, store Store, target Target) (*Plan, error) {
	plan, err := MakePlan(ctx, store, target)
	if err != nil {
		return nil, err
	}
	return plan, Extract(ctx, plan, "", ignoreProgress)
}

// Each subset of two writers' increments and three full backups is compared with a search from each full backup.
func TestListPlanAndVerifyAgreeAfterAnyLoss(t *testing.T) {
	all := []object{}
	for pair := range slices.Chunk([]uint64{0, 2, 1, 4, 4, 6, 3, 7, 0, 8, 6, 10, 7, 11, 0, 13, 11, 15}, 2) {
		all = append(all, newObject(testTimeline, pair[0], pair[1]))
	}
	complete := Directory(t.TempDir())
	for _, added := range all {
		putObject(t, complete, added)
	}
	for mask := 1; mask < 1<<len(all); mask++ {
		store, isRestorable := &faultyStore{Store: complete, hidden: map[string]bool{}}, map[int64]bool{}
		ends := map[uint64]bool{}
		for index, listed := range all {
			if mask>>index&1 == 0 {
				store.hidden[listed.getName()] = true
			} else if listed.isFull() {
				ends[listed.endIndex], isRestorable[listed.revision] = true, true
			} else {
				for start := listed.startIndex; start <= listed.endIndex; start++ {
					for revision := start; ends[start] && revision <= listed.endIndex; revision++ {
						ends[listed.endIndex], isRestorable[int64(revision)] = true, true
					}
				}
			}
		}
		summaries, err := ListTimelines(t.Context(), store)
		require.NoError(t, err)
		for revision := int64(1); revision <= 16; revision++ {
			isListed := slices.ContainsFunc(summaries, func(s TimelineSummary) bool { return s.First.Revision <= revision && revision <= s.Last.Revision })
			_, err := MakePlan(t.Context(), store, Target{Revision: revision})
			if isListed != isRestorable[revision] || (err == nil) != isRestorable[revision] {
				t.Fatalf("without %v, revision %d has isListed=%v and the error %v, expected isRestorable=%v", store.hidden, revision, isListed, err, isRestorable[revision])
			}
		}
		faultCount := 0
		if _, err := Verify(t.Context(), store, ignoreProgress, func(error) { faultCount++ }); err == nil && faultCount == 0 {
			for index, listed := range all {
				if !listed.isFull() && mask>>index&1 == 1 && listed.revision > summaries[0].Last.Revision && listed.startIndex > uint64(summaries[0].Last.Revision) {
					t.Fatalf("without %v, the verification passes, although %s follows a gap", store.hidden, listed.getName())
				}
			}
		} else if len(summaries) == 1 && summaries[0].Last.Revision == 15 {
			t.Fatalf("without %v, the verification has %d faults and the error %v, expected none", store.hidden, faultCount, err)
		}
	}
}

// faultyStore hides objects from listings, and fails each Open with openErr unless that is nil.
type faultyStore struct {
	Store
	hidden  map[string]bool
	openErr error
}

func (s *faultyStore) List(ctx context.Context, directory string) ([]Entry, error) {
	entries, err := s.Store.List(ctx, directory)
	return slices.DeleteFunc(entries, func(entry Entry) bool { return s.hidden[directory+"/"+entry.Name] }), err
}

func (s *faultyStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if s.openErr != nil {
		return nil, s.openErr
	}
	return s.Store.Open(ctx, name)
}

func TestTimeWithinGapIsRejected(t *testing.T) {
	store := newTestDirectory(t, 0, 2, 2, 4, 0, 9, 8, 10)
	if _, err := MakePlan(t.Context(), store, Target{Time: testTime.Add(6 * time.Second)}); err == nil || !strings.Contains(err.Error(), "is missing") {
		t.Errorf("the error is %v, expected a missing increment", err)
	}
	_, err := verifyTarget(t.Context(), store, Target{Time: testTime.Add(4 * time.Second)})
	require.NoError(t, err)
}

func TestRestoreReplacesDamagedObjectsAndKeepsItsState(t *testing.T) {
	store := newTestDirectory(t, 0, 2, 2, 4, 4, 6, 0, 5, 6, 8, 5, 9)
	for _, damaged := range []object{newObject(testTimeline, 0, 5), newObject(testTimeline, 6, 8)} {
		corruptObject(t, store, damaged)
		for _, revision := range []int64{5, 8, 9} {
			if plan, err := verifyTarget(t.Context(), store, Target{Revision: revision}); err != nil || plan.Revision != revision {
				t.Errorf("after damage to %s, revision %d has the plan %+v and the error %v", damaged.getName(), revision, plan, err)
			}
		}
	}
	corruptObject(t, store, newObject(testTimeline, 5, 9))
	if _, err := verifyTarget(t.Context(), store, Target{}); !errors.Is(err, backup.ErrCorrupt) || !strings.Contains(err.Error(), "to revision 8 at") {
		t.Errorf("the error is %v, expected the damage and the remaining states", err)
	}
}

func TestUnreachableStoreIsNotDamage(t *testing.T) {
	store := &faultyStore{Store: newTestDirectory(t, 0, 2, 2, 4, 0, 5, 4, 6), openErr: errors.New("connection reset")}
	if _, err := Verify(t.Context(), store, ignoreProgress, func(fault error) { t.Errorf("the fault is %v, expected none", fault) }); !errors.Is(err, store.openErr) {
		t.Errorf("the error is %v, expected %v", err, store.openErr)
	}
	if err := removeExpired(t.Context(), store, testTime.Add(time.Hour), time.Minute); !errors.Is(err, store.openErr) {
		t.Errorf("retention has the error %v, expected %v", err, store.openErr)
	}
}

func TestRetentionKeepsLatestStateOfParallelTimelines(t *testing.T) {
	store, later := newTestDirectory(t, 0, 2, 2, 10, 0, 12, 10, 20), timeline{startTime: testTime.Add(time.Millisecond), clusterID: 1}
	putObject(t, store, newObject(later, 0, 3))
	putObject(t, store, newObject(later, 2, 5))
	require.NoError(t, removeExpired(t.Context(), store, testTime.Add(time.Hour), time.Minute))
	if summaries, err := ListTimelines(t.Context(), store); err != nil || len(summaries) != 1 || summaries[0].First.Revision != 12 || summaries[0].Last.Revision != 20 {
		t.Errorf("the timelines are %+v with error %v, expected only revisions 12 to 20", summaries, err)
	}
}

func TestRetentionKeepsPredecessorsOfDamagedFullBackup(t *testing.T) {
	later := timeline{startTime: testTime.Add(time.Minute), clusterID: 1}
	for _, damaged := range []object{newObject(testTimeline, 0, 12), newObject(later, 0, 70)} {
		store := newTestDirectory(t, 0, 2, 2, 4, 0, 5, 4, 10, 10, 20)
		putObject(t, store, damaged)
		corruptObject(t, store, damaged)
		require.NoError(t, removeExpired(t.Context(), store, testTime.Add(time.Hour), time.Minute))
		if plan, err := verifyTarget(t.Context(), store, Target{Revision: 20}); err != nil || plan.usable[0].revision != 5 {
			t.Errorf("beside a damaged %s, the plan is %+v with error %v, expected the backups from revision 5", damaged.getName(), plan, err)
		}
	}
}

func TestVerifierFindsDamageThatNoListingShows(t *testing.T) {
	store := newTestDirectory(t, 0, 2, 2, 4)
	objects, err := testTimeline.listAllObjects(t.Context(), store)
	require.NoError(t, err)
	objects[0].byteCount = 3 * scrubBytes
	tested := verifier{store: store}
	tested.retainResults(objects)
	require.NoError(t, tested.verifyObjects(t.Context(), objects))
	corruptObject(t, store, objects[0])
	callCount := 0
	for ; !tested.isDamaged(objects[0]) && callCount < 10; callCount++ {
		_ = tested.verifyObjects(t.Context(), objects)
	}
	if callCount < 3 || callCount > 4 || tested.isDamaged(objects[1]) {
		t.Errorf("the damage was found after %d calls, expected 3 or 4, and the results are %v", callCount, tested.results)
	}
}

func TestTimeSelectsLatestStateBesideObjectThatArrivedLate(t *testing.T) {
	parallel := timeline{startTime: testTime.Add(time.Millisecond), clusterID: 1}
	for _, late := range []object{newObject(testTimeline, 0, 4), newObject(testTimeline, 2, 5), newObject(parallel, 0, 4)} {
		store := newTestDirectory(t, 0, 2, 2, 4, 4, 6, 6, 40)
		late.time = testTime.Add(20 * time.Second)
		putObject(t, store, late)
		if plan, err := verifyTarget(t.Context(), store, Target{Time: testTime.Add(25 * time.Second)}); err != nil || plan.Revision != 6 {
			t.Errorf("beside %s, the plan is %+v with error %v, expected revision 6", late.getName(), plan, err)
		}
	}
}

func TestRevisionRemainsRestorableWithoutItsLastObject(t *testing.T) {
	idle := newObject(testTimeline, 4, 5)
	idle.revision = 4
	for _, damaged := range []object{idle, newObject(testTimeline, 4, 6)} {
		store := newTestDirectory(t, 0, 2, 2, 4)
		putObject(t, store, damaged)
		corruptObject(t, store, damaged)
		plan, err := MakePlan(t.Context(), store, Target{Revision: 4})
		require.NoError(t, err)
		warningCount := 0
		plan.ReportWarning = func(string) { warningCount++ }
		err = Extract(t.Context(), plan, "", ignoreProgress)
		if flags := plan.FormatFlags(); err != nil || warningCount != 1 || !strings.Contains(flags, "--at-time 2027-01-31T00:00:04.000Z") {
			t.Errorf("beside a damaged %s, the flags are %q with %d warnings and error %v, expected the time of log index 4 and one warning", damaged.getName(), flags, warningCount, err)
		}
	}
}
