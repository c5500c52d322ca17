package admission

import (
	"math"
	"os"
)

// Limits divides a member's memory. All fields are in bytes. A quarter of TotalBytes is in no
// share: it is for the program, for garbage between collections and for the kernel's socket buffers.
type Limits struct {
	TotalBytes int64
	// StoreBytes is for keys, versions and resident values. It is what the other shares leave.
	StoreBytes int64
	// LogBytes is for the in-memory log and the unsynced writes together.
	LogBytes int64
	// RequestBytes is for request bodies, from their first byte until their call ends.
	RequestBytes int64
	// ResponseBytes is for scans, sorts, backups and responses, until the socket has accepted them.
	ResponseBytes int64
	// WatchBytes is for the pages and events that watch streams have not sent.
	WatchBytes int64
	// WatcherBytes is for the watches themselves.
	WatcherBytes int64
	// ConnectionBytes is for client connections and their open streams.
	ConnectionBytes int64
}

// ReadLimits divides the memory limit of the process.
func ReadLimits() Limits {
	return DivideMemory(int64(min(ReadMemoryLimit(os.DirFS("/")), math.MaxInt64)))
}

// DivideMemory divides totalBytes. Each share but the store's stops growing at the size that the largest supported load needs.
func DivideMemory(totalBytes int64) Limits {
	limits := Limits{
		TotalBytes:      totalBytes,
		LogBytes:        min(totalBytes/8, 1<<30),
		RequestBytes:    min(totalBytes/32, 256<<20),
		ResponseBytes:   min(totalBytes/8, 1<<30),
		WatchBytes:      min(totalBytes/16, 1<<30),
		WatcherBytes:    totalBytes / 32,
		ConnectionBytes: min(totalBytes/8, 4<<30),
	}
	limits.StoreBytes = totalBytes - totalBytes/4 - limits.LogBytes - limits.RequestBytes - limits.ResponseBytes - limits.WatchBytes - limits.WatcherBytes - limits.ConnectionBytes
	return limits
}
