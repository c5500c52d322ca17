package durability_test

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

var (
	// callPattern matches a call's name, and the path of its first argument if that is a descriptor.
	callPattern = regexp.MustCompile(`^\d+ +(\w+)\((?:\d+<([^>]*)>)?`)
	pathPattern = regexp.MustCompile(`"([^"]*)"`)
)

// trace records the file system calls of a process.
type trace struct {
	path string
	// commandPrefix executes the command that follows it, under the same process ID.
	commandPrefix []string
}

// newTrace returns a trace that records each successful call before it returns. It
// delays syncs, so that a response that does not wait for one arrives before it.
func newTrace(t *testing.T) trace {
	path := filepath.Join(t.TempDir(), "trace")
	return trace{path, []string{
		harness.FindProgram(t, "strace", "install the package strace"),
		"--daemonize", "--follow-forks", "--successful-only", "--decode-fds=path", "--string-limit=1048576", "--output=" + path,
		"--trace=/^(p?write(64|v|v2)?|f(data)?sync|openat|mkdirat|renameat2?|unlinkat)$", "--inject=fsync,fdatasync:delay_enter=10ms",
	}}
}

// diskState says what a power loss would keep. All keys are paths.
type diskState struct {
	syncedData, unsyncedData map[string]string
	// unsyncedNames were created after the last sync of their directory.
	unsyncedNames map[string]bool
}

// readCalls returns the calls so far, one a line.
func (r trace) readCalls(t *testing.T) string {
	content, err := os.ReadFile(r.path)
	harness.RequireNoError(t, err)
	return string(content)
}

func replayCalls(calls string) diskState {
	disk := diskState{map[string]string{}, map[string]string{}, map[string]bool{}}
	for line := range strings.Lines(calls) {
		if call := callPattern.FindStringSubmatch(line); call != nil && strings.HasSuffix(line, "\n") {
			disk.applyCall(call[1], call[2], line[len(call[0]):])
		}
	}
	return disk
}

func (d diskState) applyCall(name, descriptorPath, arguments string) {
	getPath := func(index int) string {
		return filepath.Join(descriptorPath, pathPattern.FindAllStringSubmatch(arguments, 2)[index][1])
	}
	switch {
	case strings.Contains(name, "write"):
		d.unsyncedData[descriptorPath] += arguments
	case strings.HasSuffix(name, "sync"):
		d.syncedData[descriptorPath] += d.unsyncedData[descriptorPath]
		delete(d.unsyncedData, descriptorPath)
		maps.DeleteFunc(d.unsyncedNames, func(path string, _ bool) bool { return filepath.Dir(path) == descriptorPath })
	case name == "mkdirat" || name == "openat" && strings.Contains(arguments, "O_CREAT"):
		d.unsyncedNames[getPath(0)] = true
	case strings.HasPrefix(name, "rename"):
		from, to := getPath(0), getPath(1)
		d.syncedData[to], d.unsyncedData[to], d.unsyncedNames[to] = d.syncedData[from], d.unsyncedData[from], true
		fallthrough
	case name == "unlinkat":
		delete(d.syncedData, getPath(0))
		delete(d.unsyncedData, getPath(0))
	}
}

func (d diskState) hasDurableName(path string) bool {
	return path == "/" || !d.unsyncedNames[path] && d.hasDurableName(filepath.Dir(path))
}

func (d diskState) hasDurableText(text string) bool {
	for path, data := range d.syncedData {
		if strings.Contains(data, text) && d.hasDurableName(path) {
			return true
		}
	}
	return false
}
