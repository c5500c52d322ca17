package grpcclient

import (
	"net"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestSendQueueHasTheBytesThatAServerDoesNotRead(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connection := &Connection{socket: newSocket(require.Value(net.Dial("tcp", listener.Addr().String())))}
	defer connection.socket.Close()
	if queue := connection.ReadSendQueue(); queue.UnsentBytes != 0 {
		t.Errorf("queue=%+v before the first write, expected no unsent bytes", queue)
	}
	require.Value(connection.socket.Write(make([]byte, 32<<20)))
	if queue := connection.ReadSendQueue(); queue.UnsentBytes == 0 || queue.AcknowledgedBytes == 0 || !queue.IsFull {
		t.Errorf("queue=%+v, expected a full queue with acknowledged and unsent bytes", queue)
	}
}
