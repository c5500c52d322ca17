package config

// LoadMembership parses arguments as Load does, but validates only the name,
// the data directory and the initial cluster, for a command that starts no member.
func LoadMembership(arguments []string) (*Config, error) {
	p := newParser()
	if err := p.parseArguments(arguments); err != nil {
		return nil, err
	}
	p.setDefaultDataDirectory()
	if err := p.validateCluster(); err != nil {
		return nil, err
	}
	return &p.Config, p.FormationError
}
