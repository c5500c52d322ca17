package transport

import (
	"bytes"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

// Bug 2541: concurrent calls share the description.
func TestRepeatDialDoesNotWriteToTheArrayOfItsDescription(t *testing.T) {
	t.Parallel()
	dialer, acceptor := startPair(t, Config{})
	const original = "description and spare capacity"
	array := []byte(original)
	dial := MismatchedDial{ClusterID: testClusterID + 1, DialerID: dialer.id, ExpectedID: acceptor.id, Description: array[:len("description")]}
	require.NoError(t, dialer.RepeatDial(t.Context(), acceptor.url, dial))
	if string(array) != original {
		t.Errorf("the array is %q, expected %q", array, original)
	}
	for received := range acceptor.MismatchedDials() {
		if received.ClusterID == dial.ClusterID {
			if !bytes.Equal(received.Description, dial.Description) {
				t.Errorf("the description is %q, expected %q", received.Description, dial.Description)
			}
			return
		}
	}
}
