package limit

import (
	"encoding/binary"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/wire"
)

// AppendChange appends the encoding of change. The enclosing format has the version.
//
//	is-removal byte | prefix | user | priority | QuantityCount * (is-set byte | if set: varint)
func AppendChange(destination []byte, change Change) []byte {
	destination = wire.AppendString(wire.AppendBool(destination, change.IsRemoval), string(change.Prefix))
	destination = wire.AppendString(wire.AppendString(destination, change.User), change.Priority)
	for _, field := range change.ListValues() {
		destination = wire.AppendBool(destination, *field != nil)
		if *field != nil {
			destination = binary.AppendVarint(destination, **field)
		}
	}
	return destination
}

// ReadChange reads the output of AppendChange. The result does not alias the input.
func ReadChange(reader *wire.Reader) (change Change) {
	change.IsRemoval, change.Prefix, change.User, change.Priority = reader.Bool(), keyrange.Prefix(reader.Text()), reader.Text(), reader.Text()
	for _, field := range change.ListValues() {
		if reader.Bool() {
			*field = new(reader.Varint())
		}
	}
	return change
}

// AppendTable appends the encoding of table:
//
//	count uvarint | count * AppendChange, in the order of Table.List
func AppendTable(destination []byte, table *Table) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(table.List())))
	for _, limit := range table.List() {
		destination = AppendChange(destination, Change{Limit: *limit})
	}
	return destination
}

// ReadTable reads the output of AppendTable. It reports errors through reader.
func ReadTable(reader *wire.Reader) *Table {
	var limits []*Limit
	for range reader.Count() {
		change := ReadChange(reader)
		limit := &Limit{Subject: change.Subject}
		limit.merge(&change.Limit)
		if (&Change{Limit: *limit}).Validate() != nil || len(limits) > 0 && compareSubjects(limits[len(limits)-1].Subject, limit.Subject) >= 0 {
			reader.Fail("invalid or unsorted limit")
			return nil
		}
		limits = append(limits, limit)
	}
	return newTable(limits)
}
