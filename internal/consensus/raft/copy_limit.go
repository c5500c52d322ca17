package raft

import (
	"fmt"
	"strconv"

	"steadykv.example/steadykv/internal/base/version"
)

// CopyLimit declares how many voters' disks may come from copies. It holds that count
// plus one, so that the zero value is AnyCopies. Use NewCopyLimit.
type CopyLimit uint8

// AnyCopies is the default. It assumes of no unverified disk that it is current.
const AnyCopies CopyLimit = 0

const anyCopiesText = "any"

// NewCopyLimit returns the limit of copyCount disks, which is at most 64.
func NewCopyLimit(copyCount int) CopyLimit { return CopyLimit(copyCount + 1) }

// ParseCopyLimit parses the result of CopyLimit.String.
func ParseCopyLimit(text string) (CopyLimit, error) {
	if text == anyCopiesText {
		return AnyCopies, nil
	}
	copyCount, err := strconv.Atoi(text)
	if err != nil || copyCount < 0 || copyCount > maxMembers {
		return AnyCopies, fmt.Errorf("invalid number of disk copies %q, expected %q or 0 to %d", text, anyCopiesText, maxMembers)
	}
	return NewCopyLimit(copyCount), nil
}

// String returns "any" or the count.
func (l CopyLimit) String() string {
	if l == AnyCopies {
		return anyCopiesText
	}
	return strconv.Itoa(l.GetCount())
}

// GetCount returns the number of disks. For AnyCopies it is the highest number of members.
func (l CopyLimit) GetCount() int {
	if l == AnyCopies {
		return maxMembers
	}
	return int(l) - 1
}

// GetCopyLimit returns the limit that the configuration declares. Cluster version 3
// stores none, and has the limit of release 0.4.0, whose members may still run.
func (c *Configuration) GetCopyLimit() CopyLimit {
	if c.Version == version.Cluster3 {
		return NewCopyLimit(1)
	}
	return c.CopyLimit
}
