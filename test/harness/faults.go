package harness

import (
	"context"
	"encoding/json"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/storage"
)

// Status is the response to GET /steadykv/status.
type Status = member.Status

// NewFaultOptions describes a cluster for fault tests. SIGKILL drops its unsynced
// writes, and little data causes state transfers, checkpoints and cleaning.
func NewFaultOptions(memberCount int, arguments ...string) Options {
	return Options{MemberCount: memberCount, Arguments: append([]string{
		"--unsafe-drop-unsynced-writes", "--max-log-bytes=262144", "--segment-bytes=524288",
	}, arguments...)}
}

// NewIsolation returns the fault that cuts a member off from all peers.
func NewIsolation() Fault {
	return Fault{Link: transport.LinkFault{BlockedIn: []uint64{0}, BlockedOut: []uint64{0}}}
}

// ListEndpoints returns the client URLs of members.
func ListEndpoints(members []*Member) []string {
	endpoints := make([]string, len(members))
	for i, member := range members {
		endpoints[i] = member.ClientURL
	}
	return endpoints
}

// ReadStatus returns the zero value if the member does not answer.
func (c *Cluster) ReadStatus(member *Member) (status Status) {
	ctx, cancel := context.WithTimeout(c.t.Context(), statusTimeout)
	defer cancel()
	if body, err := member.Request(ctx, http.MethodGet, api.StatusPath, nil); err == nil {
		RequireNoError(c.t, json.Unmarshal(body, &status))
	}
	return status
}

// WaitForStatus returns the first status of a running member that satisfies condition.
func (c *Cluster) WaitForStatus(member *Member, description string, condition func(Status) bool) (status Status) {
	c.t.Helper()
	WaitUntil(c.t, member.Name+" "+description, func() bool {
		status = c.ReadStatus(member)
		return status.Phase == "running" && condition(status)
	})
	return status
}

// NeedsOperator reports whether status asks for `steadykv member accept-unverified-disks`.
func NeedsOperator(status Status) bool {
	return slices.ContainsFunc(status.Errors, func(text string) bool { return strings.Contains(text, "accept-unverified-disks") })
}

// CountInLog returns how often text occurs in the output of all starts of member.
func (c *Cluster) CountInLog(member *Member, text string) int {
	log, _ := os.ReadFile(member.LogPath) // A member that never started has no log.
	return strings.Count(string(log), text)
}

// CopyData replaces the copy of a stopped member's data directory.
func (c *Cluster) CopyData(member *Member) {
	c.t.Helper()
	c.replaceDirectory(member.DataDirectory+".copy", member.DataDirectory)
}

// RollBackData replaces a stopped member's data directory by that of CopyData.
func (c *Cluster) RollBackData(member *Member) {
	c.t.Helper()
	c.replaceDirectory(member.DataDirectory, member.DataDirectory+".copy")
}

func (c *Cluster) replaceDirectory(destination, source string) {
	c.t.Helper()
	RequireNoError(c.t, os.RemoveAll(destination))
	RequireNoError(c.t, os.MkdirAll(source, 0o700))
	RequireNoError(c.t, os.CopyFS(destination, os.DirFS(source)))
}

// FindStateDirectory returns the directory with the files of a member that has started: member in its data directory, if that exists.
func FindStateDirectory(member *Member) string {
	path := filepath.Join(member.DataDirectory, storage.MemberDirectoryName)
	if _, err := os.Stat(path); err != nil {
		return member.DataDirectory
	}
	return path
}

// ListDataFiles returns the size of each file in the data directory, by path.
// It skips the files that a running member removes meanwhile.
func ListDataFiles(member *Member) map[string]int64 {
	sizes := map[string]int64{}
	_ = filepath.WalkDir(member.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				sizes[path] = info.Size()
			}
		}
		return nil
	})
	return sizes
}

// CorruptByte inverts the byte at offset in the file at path.
func (c *Cluster) CorruptByte(path string, offset int64) {
	c.t.Helper()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	RequireNoError(c.t, err)
	defer file.Close()
	var content [1]byte
	_, err = file.ReadAt(content[:], offset)
	RequireNoError(c.t, err)
	_, err = file.WriteAt([]byte{^content[0]}, offset)
	RequireNoError(c.t, err)
}

// CountDataBytes returns the total size of the files of ListDataFiles.
func CountDataBytes(member *Member) (byteCount int64) {
	for _, size := range ListDataFiles(member) {
		byteCount += size
	}
	return byteCount
}
