// Package pagelock keeps the memory of the process resident, so that no page fault waits for a slow disk.
package pagelock
