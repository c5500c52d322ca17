package backup

import (
	"fmt"
	"unicode/utf8"

	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wire"
)

// etcd 3.4 accepts names of users and roles that are not UTF-8. No request or response of today's API can carry one.

const userRolesField = 3

// escapeName replaces each byte of name that is not UTF-8 by a percent sign and two hexadecimal digits.
func escapeName(name []byte) (escaped []byte) {
	for len(name) > 0 {
		character, length := utf8.DecodeRune(name)
		if character == utf8.RuneError && length == 1 {
			escaped = fmt.Appendf(escaped, "%%%02X", name[0])
		} else {
			escaped = append(escaped, name[:length]...)
		}
		name = name[length:]
	}
	return escaped
}

// nameSet has the escaped names of the users or of the roles.
type nameSet map[string]bool

// addName returns the escaped name, unless another record has it.
func (s nameSet) addName(name []byte) ([]byte, error) {
	escaped := escapeName(name)
	if s[string(escaped)] {
		return nil, fmt.Errorf("two names are %q once bytes that are not UTF-8 are escaped; delete one in etcd", escaped)
	}
	s[string(escaped)] = true
	return escaped, nil
}

// decodeEtcdUser escapes the names of the roles, which proto.Unmarshal would reject.
func decodeEtcdUser(encoded []byte, user *authpb.User) error {
	var escaped []byte
	offset := 0
	for field := range wire.IterateFields(encoded) {
		if field.Number == userRolesField && field.Bytes != nil {
			escaped = protowire.AppendTag(append(escaped, encoded[offset:field.Offset]...), userRolesField, protowire.BytesType)
			escaped, offset = protowire.AppendBytes(escaped, escapeName(field.Bytes)), field.End
		}
	}
	return proto.Unmarshal(append(escaped, encoded[offset:]...), user)
}
