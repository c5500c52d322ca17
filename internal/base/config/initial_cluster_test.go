package config

import "testing"

func TestAddedMemberDoesNotTakeURLsOfMemberWithItsName(t *testing.T) {
	settings := load(t, "--name=a --initial-cluster=a=http://old:1,=http://x:1,=http://y:1,a=http://new:1 "+
		"--initial-advertise-peer-urls=http://new:1 --initial-cluster-state=existing")
	assertEqual(t, "own entry", settings.InitialCluster[0], Peer{"a", []string{"http://new:1"}})
	assertEqual(t, "member count", len(settings.InitialCluster), 4)
}

func TestWildcardPeerListenerNeedsAdvertisedURLOnlyForFormation(t *testing.T) {
	settings := load(t, "--listen-peer-urls=http://0.0.0.0:2380 --data-dir="+t.TempDir())
	assertEqual(t, "has a formation error", settings.FormationError != nil, true)
}

func TestFileAcceptsIntegersInFloatingPointNotation(t *testing.T) {
	p := newParser()
	assertEqual(t, "error", p.parseFileContent([]byte("quota-backend-bytes: 8.589934592e+09\nname: 1e3")), nil)
	assertEqual(t, "quota", p.QuotaBytes, 8<<30)
	assertEqual(t, "name", p.Name, "1e3")
	assertEqual(t, "refuses a fraction", p.parseFileContent([]byte("max-txn-ops: 1.5")) != nil, true)
}

func TestSetMemberLocalAddrSelectsAdvertisedAddress(t *testing.T) {
	for flag, expected := range map[string]string{
		"--feature-gates=Other=true,SetMemberLocalAddr=true": "192.0.2.1",
		"--experimental-set-member-localaddr":                "192.0.2.1",
		"--feature-gates=SetMemberLocalAddr=false":           "invalid IP",
	} {
		settings := load(t, flag+" --initial-advertise-peer-urls=http://a:1,http://127.0.0.1:1,http://192.0.2.1:1")
		assertEqual(t, flag, settings.PeerLocalAddress.String(), expected)
	}
}
