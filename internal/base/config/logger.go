package config

import (
	"fmt"
	"io"
	"log/slog"
	"os"
)

// OpenLogger returns the logger that the logging flags describe. It never blocks,
// so the caller calls flush before it exits. Its files stay open until then.
func (c *Config) OpenLogger() (logger *slog.Logger, flush func(), err error) {
	var outputs logOutputs
	for _, name := range c.LogOutputs {
		switch name {
		case "default", "stderr", "systemd/journal":
			outputs = append(outputs, os.Stderr)
		case "stdout":
			outputs = append(outputs, os.Stdout)
		default:
			file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
			if err != nil {
				return nil, nil, fmt.Errorf("--log-outputs: %w", err)
			}
			outputs = append(outputs, file)
		}
	}
	if len(outputs) == 0 {
		outputs = append(outputs, os.Stderr)
	}
	queue := startLogQueue(outputs, c.newLogger(outputs))
	return c.newLogger(queue), queue.close, nil
}

// logOutputs is like io.MultiWriter, but a failed output does not stop the later ones.
type logOutputs []io.Writer

func (outputs logOutputs) Write(line []byte) (int, error) {
	for _, output := range outputs {
		_, _ = output.Write(line) // There is nowhere to report a failure.
	}
	return len(line), nil
}

func (c *Config) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "console" {
		return slog.New(slog.NewTextHandler(output, options))
	}
	return slog.New(slog.NewJSONHandler(output, options))
}
