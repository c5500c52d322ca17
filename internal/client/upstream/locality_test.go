package upstream

import "testing"

func TestLocalityCheckAcceptsOnlyThisMachine(t *testing.T) {
	isLocal := NewLocalityCheck()
	for url, expected := range map[string]bool{"https://127.0.0.1:2379": true, "unix://member.sock": true, "http://[2001:db8::7]:2379": false, "http://other.invalid:2379": false} {
		if isLocal(url) != expected {
			t.Errorf("isLocal(%q) is %t", url, !expected)
		}
	}
}
