package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path"
	"slices"
	"strings"

	"gopkg.in/natefinch/lumberjack.v2"
)

// LevelFatal is the level of the line that explains a failed exit. Entry points of etcd's images look for it.
const LevelFatal = slog.LevelError + 4

// logTimeFormat is that of etcd's field ts.
const logTimeFormat = "2006-01-02T15:04:05.000000Z0700"

// OpenLogger returns the logger that the logging flags describe. It never blocks,
// so the caller calls flush before it exits. Its files stay open until then.
func (c *Config) OpenLogger() (logger *slog.Logger, flush func(), err error) {
	var outputs logOutputs
	for _, name := range c.LogOutputs {
		switch {
		case name == "stdout":
			outputs = append(outputs, os.Stdout)
		case !isLogFile(name):
			outputs = append(outputs, os.Stderr)
		default:
			file, err := c.openLogFile(name)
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

// HasLogFile reports whether --log-outputs names a file.
func (c *Config) HasLogFile() bool { return slices.ContainsFunc(c.LogOutputs, isLogFile) }

func isLogFile(output string) bool {
	return output != "default" && output != "stderr" && output != "stdout" && output != "systemd/journal"
}

func (c *Config) openLogFile(name string) (io.Writer, error) {
	if c.logRotation == nil {
		return os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	}
	c.logRotation.Filename = name
	// The first write opens the file.
	_, err := c.logRotation.Write(nil)
	return c.logRotation, err
}

// validateLogRotation applies etcd's rules.
func (p *parser) validateLogRotation() error {
	if !p.rotatesLog {
		return nil
	}
	fileCount := 0
	for _, name := range p.LogOutputs {
		if isLogFile(name) {
			fileCount++
		}
	}
	if fileCount != 1 {
		return fmt.Errorf("--enable-log-rotation needs one file in --log-outputs, which has %d", fileCount)
	}
	p.logRotation = &lumberjack.Logger{}
	err := json.Unmarshal([]byte(p.logRotationJSON), p.logRotation)
	if err == nil && min(p.logRotation.MaxSize, p.logRotation.MaxAge, p.logRotation.MaxBackups) < 0 {
		err = errors.New("a limit is negative")
	}
	if err != nil {
		return fmt.Errorf("--log-rotation-config-json %q: %w", p.logRotationJSON, err)
	}
	return nil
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
	options.AddSource, options.ReplaceAttr = true, convertToEtcdField
	return slog.New(slog.NewJSONHandler(output, options))
}

// convertToEtcdField gives the time, the level and the source the names and forms that parsers of etcd's log expect.
func convertToEtcdField(_ []string, field slog.Attr) slog.Attr {
	if field.Key == slog.TimeKey && field.Value.Kind() == slog.KindTime {
		return slog.String("ts", field.Value.Time().Format(logTimeFormat))
	}
	switch value := field.Value.Any().(type) {
	case slog.Level:
		if value == LevelFatal {
			return slog.String(field.Key, "fatal")
		}
		return slog.String(field.Key, strings.ToLower(value.String()))
	case *slog.Source:
		return slog.String("caller", fmt.Sprintf("%s/%s:%d", path.Base(path.Dir(value.File)), path.Base(value.File), value.Line))
	}
	return field
}
