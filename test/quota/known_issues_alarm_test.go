package quota

import (
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestAlarmEndsIfForeignFileIsDeletedWhileMembersAreStopped(t *testing.T) {
	const condition = "NOSPACE is cleared after the restart"
	knownbug.ExpectFailure(t, 778, condition)
	const valueBytes = 64 << 10
	f, write := startOnSmallDisks(t), newPuts(1, 0, 0, valueBytes)
	f.requireWrites(write, *diskBytes/4/valueBytes)
	for _, directory := range f.dataDirectories {
		harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, "foreign"), make([]byte, *diskBytes*2/3), 0o600))
	}
	harness.WaitUntil(t, "the alarm is raised", func() bool { return f.countAlarms() > 0 })
	f.Kill()
	for _, directory := range f.dataDirectories {
		harness.RequireNoError(t, os.Remove(filepath.Join(directory, "foreign")))
	}
	f.StartMembers(f.Members...)
	f.client = f.NewClient()
	f.readKeptKey(f.client)
	harness.WaitUntil(t, condition, func() bool { return write(harness.NewContext(t), f.client, 0) == nil })
	f.requireWrites(write, 100)
}
