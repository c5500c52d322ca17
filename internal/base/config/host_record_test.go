package config

import "testing"

func TestDefaultHostRecordDirectory(t *testing.T) {
	remote := []string{"http://127.0.0.1:2380", "https://peer.example:2380"}
	for name, c := range map[string]struct {
		peerURLs    []string
		userID      int
		environment map[string]string
		expected    string
	}{
		"loopback":   {[]string{"http://127.0.0.2:2380", "http://localhost:2380", "http://[::1]:2380"}, 0, nil, ""},
		"root":       {remote, 0, map[string]string{"HOME": "/root"}, "/var/lib/steadykv-host"},
		"user":       {remote, 1000, map[string]string{"HOME": "/home/user"}, "/home/user/.local/state/steadykv"},
		"state home": {remote, 1000, map[string]string{"HOME": "/home/user", "XDG_STATE_HOME": "/state"}, "/state/steadykv"},
		"no home":    {remote, 1000, nil, ""},
	} {
		if actual := selectHostRecordDirectory(c.peerURLs, c.userID, func(name string) string { return c.environment[name] }); actual != c.expected {
			t.Errorf("%s: directory %q, expected %q", name, actual, c.expected)
		}
	}
}
