package auth

import (
	"encoding/binary"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
)

// MaxSavedExtensionBytes bounds the result of SaveExtensions, which then has about 50,000 tokens.
const MaxSavedExtensionBytes = 4 << 20

// SaveExtensions encodes the published extensions for the member's next process, newest first, or returns nil if there are none:
//
//	Unix milliseconds varint | a response of ListExtensions
func (t *Tokens) SaveExtensions(now time.Time) []byte {
	t.mutex.Lock()
	published := slices.Clone(t.extensions.published)
	t.mutex.Unlock()
	savedTime := now.UnixMilli() //nolint:forbidigo // Like a token's first expiry, it must outlast the process.
	saved, isSaved := append(binary.AppendVarint(nil, savedTime), ExtensionCursor{}.EncodeRequest()...), map[string]bool{}
	for _, listed := range slices.Backward(published) {
		if !isSaved[listed.token] && listed.expiry.After(now) && len(saved)+len(listed.token)+2*binary.MaxVarintLen64 <= MaxSavedExtensionBytes {
			saved, isSaved[listed.token] = listed.appendTo(saved, now), true
		}
	}
	if len(isSaved) == 0 {
		return nil
	}
	return saved
}

// LoadExtensions imports a result of SaveExtensions. The time since then counts against each token.
func (t *Tokens) LoadExtensions(saved []byte, now time.Time) error {
	reader := wire.NewReader(saved)
	age := now.Sub(time.UnixMilli(reader.Varint())) //nolint:forbidigo // A backward step prolongs a token by less than one TTL.
	if reader.Err() != nil || age < 0 || age >= t.ttl {
		return reader.Err()
	}
	_, err := t.ImportExtensions(reader.Raw(reader.Remaining()), now.Add(-age))
	return err
}
