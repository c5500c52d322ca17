package requestid

import (
	"encoding/hex"

	"steadykv.example/steadykv/internal/base/wire"
)

// A proxy's fence orders only its own writes. A client that can move to another proxy or a member therefore chooses the IDs of
// its writes itself, and calls RetireMethod for one that has no known outcome before it writes on another connection. A proxy serves that method too.
const (
	// ClientOpenMethod is OpenMethod at a proxy, from release 0.6.0. It has its own name, because a server of OpenMethod counts as a member.
	ClientOpenMethod = "/" + ServiceName + "/OpenForClient"
	// ClientIDKey is the header field with the result of ID.Format, which a proxy uses instead of an ID of its own. For a change of users
	// or alarms, it passes the field on to a member, which then applies that change only if the ID is not retired.
	ClientIDKey = "steadykv-request-id"
)

// Format returns the output of AppendID in hexadecimal.
func (id ID) Format() string { return hex.EncodeToString(AppendID(nil, id)) }

// ParseID parses a result of ID.Format. It returns the zero value for "".
func ParseID(text string) (ID, error) {
	if text == "" {
		return ID{}, nil
	}
	data, err := hex.DecodeString(text)
	reader := wire.NewReader(data)
	id := ReadID(reader)
	if err != nil || reader.Finish() != nil || id.Sequence == 0 {
		return ID{}, ErrMalformedRequest
	}
	return id, nil
}
