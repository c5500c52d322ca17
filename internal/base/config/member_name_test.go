package config

import (
	"strings"
	"testing"
)

func TestMemberNameMustBeUTF8(t *testing.T) {
	assertEqual(t, "name", load(t, "--name=münchen").Name, "münchen")
	if _, err := Load([]string{"--name=m\xfcnchen"}, nil); err == nil || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("err=%v, expected one that names UTF-8", err)
	}
}
