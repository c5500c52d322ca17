package config

import (
	"testing"

	"steadykv/internal/knownbug"
)

func TestFurtherSettingsOfEtcdAreAccepted(t *testing.T) {
	knownbug.ExpectFailure(t, 615, "etcd accepts")
	for _, argument := range []string{"--experimental-memory-mlock", "--auth-token-ttl=0", "--bcrypt-cost=0", "--log-format=", "--metrics="} {
		if _, err := Load([]string{argument}, nil); err != nil {
			t.Errorf("etcd accepts %s: %v", argument, err)
		}
	}
}
