package harness

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// ReinstallMachine removes all that the machine of a stopped member has outside the data directory.
// With RollBackData, that is the return to an image of the whole machine.
func (c *Cluster) ReinstallMachine(member *Member) {
	c.t.Helper()
	c.DeleteMarkers(member)
	RequireNoError(c.t, os.RemoveAll(member.HostRecordDirectory))
}

// ListHostRecords returns the durable records of a kind, which is "membership" or "removal".
func ListHostRecords(member *Member, kind string) []string {
	paths, _ := filepath.Glob(filepath.Join(member.HostRecordDirectory, kind+"-*[0-9a-f]"))
	return paths
}

// WaitForHostRecord waits until the durable record of member has the name of peer. No commit waits for that write.
func (c *Cluster) WaitForHostRecord(member, peer *Member) {
	c.t.Helper()
	WaitUntil(c.t, member.Name+" has recorded "+peer.Name, func() bool {
		return slices.ContainsFunc(ListHostRecords(member, "membership"), func(path string) bool {
			content, _ := os.ReadFile(path)
			return bytes.Contains(content, append([]byte{byte(len(peer.Name))}, peer.Name...))
		})
	})
}

// WaitForError returns the element of member's Status.Errors that contains text, in any phase.
func (c *Cluster) WaitForError(member *Member, text string) (found string) {
	c.t.Helper()
	WaitUntil(c.t, member.Name+" reports "+text, func() bool {
		status := c.ReadStatus(member)
		index := slices.IndexFunc(status.Errors, func(description string) bool { return strings.Contains(description, text) })
		if index >= 0 {
			found = status.Errors[index]
		}
		return index >= 0
	})
	return found
}
