package auth

import (
	"encoding/binary"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
)

// MaxSavedExtensionBytes bounds the result of SaveExtensions, which then has about 50,000 tokens.
const MaxSavedExtensionBytes = 4 << 20

// SaveExtensions encodes the published and deferred extensions for the member's next process, newest first, or returns nil if there are none:
//
//	Unix milliseconds varint | a response of ListExtensions
func (t *Tokens) SaveExtensions(now time.Time) []byte {
	t.mutex.Lock()
	published := slices.Clone(t.extensions.published)
	for _, verified := range t.extensions.deferred {
		published = append(published, extension{verified.token, verified.expiry})
	}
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

// markUnsaved requires mutex.
func (t *Tokens) markUnsaved(verified *verifiedToken) {
	if !verified.isUnsaved && len(t.unsaved) < maxCachedTokens {
		verified.isUnsaved, t.unsaved = true, append(t.unsaved, verified)
		wait.Notify(t.useSignal)
	}
}

// GetUseSignal returns a channel that is notified when TakeUnsavedExtensions has a result.
func (t *Tokens) GetUseSignal() <-chan struct{} { return t.useSignal }

// TakeUnsavedExtensions encodes the extensions since its last call, as a suffix for the result of SaveExtensions at saveTime.
func (t *Tokens) TakeUnsavedExtensions(saveTime time.Time) (suffix []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, verified := range t.unsaved {
		if verified.isUnsaved = false; verified.expiry.After(saveTime) {
			suffix = extension{verified.token, verified.expiry}.appendTo(suffix, saveTime)
		}
	}
	t.unsaved = nil
	return suffix
}

// LoadExtensions imports a result of SaveExtensions, with its suffixes. The time since then counts against each token.
func (t *Tokens) LoadExtensions(saved []byte, now time.Time) error {
	reader := wire.NewReader(saved)
	age := now.Sub(time.UnixMilli(reader.Varint())) //nolint:forbidigo // A backward step prolongs a token by less than one TTL.
	if reader.Err() != nil || age < 0 || age >= 2*t.ttl {
		return reader.Err()
	}
	_, err := t.importResponse(reader.Raw(reader.Remaining()), now.Add(-age), age+t.ttl)
	return err
}
