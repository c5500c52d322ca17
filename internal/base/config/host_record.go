package config

import (
	"crypto/sha256"
	"encoding/pem"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
)

// systemHostRecordDirectory is root's default of --host-record-dir.
const systemHostRecordDirectory = "/var/lib/steadykv-host"

// selectHostRecordDirectory returns the default of --host-record-dir, or "" for none. A cluster
// on loopback is for development, and leaves no file that outlasts its temporary directories and a reboot.
func selectHostRecordDirectory(peerURLs []string, userID int, getVariable func(string) string) string {
	stateHome, home := getVariable("XDG_STATE_HOME"), getVariable("HOME")
	switch {
	case AreLoopback(peerURLs):
		return ""
	case userID == 0:
		return systemHostRecordDirectory
	case filepath.IsAbs(stateHome):
		return filepath.Join(stateHome, "steadykv")
	case filepath.IsAbs(home):
		return filepath.Join(home, ".local", "state", "steadykv")
	}
	return ""
}

// AreLoopback reports whether only this host can reach each of urls.
func AreLoopback(urls []string) bool {
	return !slices.ContainsFunc(urls, func(text string) bool {
		parsed, err := url.Parse(text)
		if err != nil {
			return true
		}
		address, _ := netip.ParseAddr(parsed.Hostname())
		return parsed.Hostname() != "localhost" && !address.IsLoopback()
	})
}

// ListAuthorityDigests returns the SHA-256 of each certificate that is in TrustedCAFile now, or nil if that cannot be read.
func (t *TLS) ListAuthorityDigests() (digests []string) {
	content, _ := os.ReadFile(t.TrustedCAFile)
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		digest := sha256.Sum256(block.Bytes)
		digests = append(digests, string(digest[:]))
	}
	return digests
}
