package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

// outputFormat is the value of etcdctl's --write-out flag.
type outputFormat struct{ isJSON bool }

func (f *outputFormat) register(command *cobra.Command) {
	command.Flags().VarP(f, "write-out", "w", "output format: table (also called simple) or json")
	command.Flags().BoolVar(&f.isJSON, "json", false, "same as --write-out=json")
}

func (f *outputFormat) Set(name string) error {
	if name != "table" && name != "simple" && name != "json" {
		return errors.New("expected table, simple or json")
	}
	f.isJSON = name == "json"
	return nil
}

func (f *outputFormat) String() string {
	if f.isJSON {
		return "json"
	}
	return "table"
}

func (f *outputFormat) Type() string { return "format" }

// requireArguments is cobra.ExactArgs with the command's usage in its error.
func requireArguments(expectedCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) != expectedCount {
			return fmt.Errorf("received %d arguments, expected %d; usage: %s", len(arguments), expectedCount, command.UseLine())
		}
		return nil
	}
}
