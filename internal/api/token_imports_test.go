package api

import (
	"encoding/binary"
	"strconv"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/auth"
)

func TestPeerIsCurrentOnlyAfterItsWholeListIsRead(t *testing.T) {
	const peerID, tokenCount = 1, 19_000
	source, _ := auth.NewTokens("", time.Hour)
	destination, _ := auth.NewTokens("", time.Hour)
	startTime, extensions := time.Now(), auth.ExtensionCursor{}.EncodeRequest()
	for index := range tokenCount {
		extensions = binary.AppendUvarint(wire.AppendString(extensions, strconv.Itoa(index)), uint64(time.Hour.Milliseconds()))
	}
	if _, err := source.ImportExtensions(extensions, startTime); err != nil {
		t.Fatal(err)
	}
	var imports tokenImports
	receivedBytes := 0
	err := imports.importFromPeer(peerID, destination, func(request []byte) ([]byte, error) {
		if imports.areCurrent([]uint64{peerID}, startTime) {
			t.Error("the peer is current before its last response")
		}
		response, err := source.ListExtensions(request, startTime)
		receivedBytes += len(response)
		return response, err
	})
	if isCurrent := imports.areCurrent([]uint64{peerID}, startTime); err != nil || !isCurrent || receivedBytes < len(extensions) {
		t.Errorf("err=%v, isCurrent=%t and receivedBytes=%d, expected all %d bytes", err, isCurrent, receivedBytes, len(extensions))
	}
}

func TestPausedMemberWaitsForTokenImports(t *testing.T) {
	imports := tokenImports{roundTime: time.Now()}
	if remaining := imports.getRemainingWait(); remaining > 0 {
		t.Errorf("remaining=%v without a pause, expected no wait", remaining)
	}
	imports.roundTime = time.Now().Add(-time.Minute)
	beforeRound := imports.getRemainingWait()
	imports.recordRound(false)
	if afterRound := imports.getRemainingWait(); beforeRound <= 0 || afterRound <= 0 {
		t.Errorf("the wait after a pause is %v before the next round and %v after it, expected both to be positive", beforeRound, afterRound)
	}
}
