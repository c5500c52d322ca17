package config

import (
	"cmp"
	"fmt"
)

// LoadMembership reads the sources that Load reads, for a restore. arguments take
// precedence over environment and its ETCD_CONFIG_FILE. It validates only the name, the data directory and the initial cluster.
func LoadMembership(arguments, environment []string) (*Config, error) {
	p := newParser()
	if err := p.parseEnvironment(environment); err != nil && p.configFile == "" {
		return nil, err
	}
	if path := p.configFile; path != "" {
		p = newParser()
		if err := p.parseFile(path); err != nil {
			return nil, fmt.Errorf("ETCD_CONFIG_FILE %q: %w", path, err)
		}
	}
	if err := p.parseArguments(arguments); err != nil {
		return nil, err
	}
	// Restore scripts expect etcd's default.
	p.DataDirectory = cmp.Or(p.DataDirectory, selectDataDirectory(p.Name, etcdSuffix))
	if err := p.validateCluster(); err != nil {
		return nil, err
	}
	return &p.Config, p.FormationError
}
