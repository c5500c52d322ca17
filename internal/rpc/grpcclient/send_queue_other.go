//go:build !linux

package grpcclient

// ReadSendQueue needs Linux.
func (c *Connection) ReadSendQueue() SendQueue { return SendQueue{} }
