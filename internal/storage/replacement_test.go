package storage

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
)

func TestReplacementSurvivesPowerLossAtEveryStep(t *testing.T) {
	for _, oldNames := range [][]string{{"member/identity", "member/format"}, {"identity", "format", "segments/1"}} {
		for failedStep, isDone := 0, false; !isDone; failedStep++ {
			for seed := range uint64(20) {
				isDone = checkInterruptedReplacement(t, oldNames, failedStep, seed)
			}
		}
	}
}

func checkInterruptedReplacement(t *testing.T, oldNames []string, failedStep int, seed uint64) (isDone bool) {
	disk := vfs.NewMemory()
	data := directory{disk, "/data"}
	writeFile := func(name, content string) {
		path := data.getPath(name)
		if err := errors.Join(disk.MakeDirectory(filepath.Dir(path)), vfs.ReplaceFile(disk, path, []byte(content))); err != nil {
			t.Fatal(err)
		}
	}
	requireContent := func(path, expected string) {
		if content, err := vfs.ReadFile(disk, path); err != nil || string(content) != expected {
			t.Fatalf("failedStep=%d seed=%d: %q has %q and error %v, expected %q", failedStep, seed, path, content, err, expected)
		}
	}
	for _, name := range oldNames {
		writeFile(name, "old")
	}
	writeFile(forcingName+"/member/identity", "new")
	replacement, step := &Replacement{data: dataDirectory{data}}, 0
	if err := replacement.Commit(); err != nil {
		t.Fatal(err)
	}
	disk.SetHook(func(vfs.Operation, string) error {
		step++
		if step > failedStep {
			return syscall.EIO
		}
		return nil
	})
	_, firstErr := replacement.installState(time.Time{})
	disk.SetHook(nil)
	disk.LosePower(rand.New(rand.NewPCG(seed, 0)))
	previousPath, err := replacement.installState(time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	// A failure of the first move undoes the commit.
	if names, _ := data.listNames(forcingName); previousPath == "" && slices.Contains(names, MemberDirectoryName) {
		for _, name := range oldNames {
			requireContent(data.getPath(name), "old")
		}
		return false
	}
	requireContent("/data/member/identity", "new")
	for _, name := range oldNames {
		requireContent("/data/before-force-00010101T000000.000Z/"+name, "old")
	}
	if _, err := vfs.ReadFile(disk, data.getPath(ForceMarkerName)); err != nil {
		t.Fatalf("failedStep=%d seed=%d: %v", failedStep, seed, err)
	}
	return firstErr == nil
}
