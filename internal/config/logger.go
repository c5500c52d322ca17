package config

import (
	"fmt"
	"io"
	"log/slog"
	"os"
)

// OpenLogger returns the logger that the logging flags describe. Its files stay
// open until the process exits.
func (c *Config) OpenLogger() (*slog.Logger, error) {
	var outputs []io.Writer
	for _, name := range c.LogOutputs {
		switch name {
		case "default", "stderr", "systemd/journal":
			outputs = append(outputs, os.Stderr)
		case "stdout":
			outputs = append(outputs, os.Stdout)
		default:
			file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
			if err != nil {
				return nil, fmt.Errorf("--log-outputs: %w", err)
			}
			outputs = append(outputs, file)
		}
	}
	if len(outputs) == 0 {
		outputs = append(outputs, os.Stderr)
	}
	output, options := io.MultiWriter(outputs...), &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "console" {
		return slog.New(slog.NewTextHandler(output, options)), nil
	}
	return slog.New(slog.NewJSONHandler(output, options)), nil
}
