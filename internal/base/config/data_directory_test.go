package config

import (
	"os"
	"testing"
)

func TestDefaultDataDirectoryIsTheOneWithState(t *testing.T) {
	for _, test := range []struct{ etcdPath, ownPath, expected string }{
		{"", "member/segments", "default.steadykv"},
		{"member/lock", "member/segments", "default.steadykv"},
		{"lost+found", "segments", "default.steadykv"},
		{"member/wal", "", "default.etcd"},
		{"member/segments", "member", "default.etcd"},
		{"member/segments", "member/segments", "default.etcd"},
		{"", "", "default.etcd"},
	} {
		t.Chdir(t.TempDir())
		for _, path := range []string{"default.etcd/" + test.etcdPath, "default.steadykv/" + test.ownPath} {
			if err := os.MkdirAll(path, 0o700); err != nil {
				t.Fatal(err)
			}
		}
		for command, load := range map[string]func(arguments, environment []string) (*Config, error){"server": Load, "restore": LoadMembership} {
			settings, err := load(nil, nil)
			if err != nil {
				t.Fatal(err)
			}
			if settings.DataDirectory != test.expected {
				t.Errorf("%+v: the %s uses %q", test, command, settings.DataDirectory)
			}
		}
	}
}
