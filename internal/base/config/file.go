package config

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	yaml "go.yaml.in/yaml/v2"
)

// sectionFlags maps the keys of each nested section of etcd's file to flags.
var sectionFlags = map[string]map[string]string{
	"client-transport-security": {
		"cert-file": "cert-file", "key-file": "key-file", "trusted-ca-file": "trusted-ca-file",
		"client-cert-file": "client-cert-file", "client-key-file": "client-key-file",
		"client-cert-auth": "client-cert-auth", "auto-tls": "auto-tls", "ca-file": "ca-file",
		"allowed-cn": "client-cert-allowed-cn", "allowed-hostname": "client-cert-allowed-hostname",
	},
	"peer-transport-security": {
		"cert-file": "peer-cert-file", "key-file": "peer-key-file", "trusted-ca-file": "peer-trusted-ca-file",
		"client-cert-file": "peer-client-cert-file", "client-key-file": "peer-client-key-file",
		"client-cert-auth": "peer-client-cert-auth", "peer-client-cert-auth": "peer-client-cert-auth",
		"auto-tls": "peer-auto-tls", "ca-file": "peer-ca-file",
		"allowed-cn": "peer-cert-allowed-cn", "allowed-hostname": "peer-cert-allowed-hostname",
		"skip-client-san-verification": "peer-skip-client-san-verification",
	},
	"socket-options":   {"reuse-port": "socket-reuse-port", "reuse-address": "socket-reuse-address"},
	"discovery-config": {"token": "discovery-token", "endpoints": "discovery-endpoints"},
}

// fileValue is a YAML scalar, list or mapping. Scalars keep their spelling, so
// that a member named 01 or no is not renamed to 1 or false.
type fileValue struct {
	text    string
	boolean *bool
	section map[string]fileValue
}

func (v *fileValue) UnmarshalYAML(decode func(any) error) error {
	if decode(&v.text) == nil {
		if boolean := false; decode(&boolean) == nil {
			v.boolean = &boolean
		}
		return nil
	}
	if items := []string(nil); decode(&items) == nil {
		v.text = strings.Join(items, ",")
		return nil
	}
	return decode(&v.section)
}

func (p *parser) parseFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return p.parseFileContent(content)
}

func (p *parser) parseFileContent(content []byte) error {
	var values map[string]fileValue
	if err := yaml.UnmarshalStrict(content, &values); err != nil {
		return err
	}
	if len(values) == 0 {
		return errors.New("the file has no settings")
	}
	var problems []error
	for _, key := range slices.Sorted(maps.Keys(values)) {
		value := values[key]
		flagNames, isSection := sectionFlags[strings.ToLower(key)] // etcd ignores the case of keys.
		if !isSection {
			problems = append(problems, p.setFromFile(key, strings.ToLower(key), value))
			continue
		}
		if value.text != "" {
			problems = append(problems, fmt.Errorf("key %q has the value %q, expected a mapping", key, value.text))
		}
		for _, innerKey := range slices.Sorted(maps.Keys(value.section)) {
			// etcd ignores ca-file. Alone, it is rejected, because its author expects it to restrict access.
			if strings.EqualFold(innerKey, "ca-file") && strings.TrimSpace(value.section["trusted-ca-file"].text) != "" {
				p.addNotice(key+"."+innerKey, "only trusted-ca-file applies")
				continue
			}
			problems = append(problems, p.setFromFile(key+"."+innerKey, flagNames[strings.ToLower(innerKey)], value.section[innerKey]))
		}
	}
	return errors.Join(problems...)
}

func (p *parser) setFromFile(key, flagName string, value fileValue) error {
	target := p.flags.Lookup(flagName)
	if target == nil || flagName == "config-file" || flagName == "version" {
		return p.acceptUnknownKey(key, value)
	}
	if value.section != nil {
		return fmt.Errorf("key %q is a mapping, expected a value", key)
	}
	text := strings.TrimSpace(value.text)
	if text == "" {
		return nil
	}
	if boolean, ok := target.Value.(interface{ IsBoolFlag() bool }); ok && boolean.IsBoolFlag() && value.boolean != nil {
		text = strconv.FormatBool(*value.boolean)
	}
	// etcd's file gives durations as integer nanoseconds.
	if getter, ok := target.Value.(flag.Getter); ok {
		switch getter.Get().(type) {
		case int, int64, uint, uint64, time.Duration:
			// Helm writes large integers in floating-point notation.
			if number, err := strconv.ParseFloat(text, 64); err == nil && strings.ContainsAny(text, ".eE") {
				text = strconv.FormatFloat(number, 'f', -1, 64)
			}
		}
		_, isDuration := getter.Get().(time.Duration)
		if _, err := strconv.ParseInt(text, 10, 64); isDuration && err == nil {
			text += "ns"
		}
	}
	if err := p.flags.Set(flagName, text); err != nil {
		return fmt.Errorf("invalid value %q for key %q: %w", value.text, key, err)
	}
	return nil
}
