// Package tuple encodes a struct as a CBOR array that may gain fields at its end.
//
// Fields after the required ones are left out while they are zero. So a value that
// uses none of them has the bytes that it had before they were added.
package tuple

import (
	"fmt"
	"reflect"

	"github.com/fxamacker/cbor/v2"
)

func fields(ptr any) (exported []reflect.Value) {
	v := reflect.ValueOf(ptr).Elem()
	for i := range v.NumField() {
		if v.Type().Field(i).IsExported() {
			exported = append(exported, v.Field(i))
		}
	}
	return exported
}

// Marshal encodes the exported fields of the struct that ptr points to.
func Marshal(ptr any, required int) ([]byte, error) {
	all := fields(ptr)
	for len(all) > required && all[len(all)-1].IsZero() {
		all = all[:len(all)-1]
	}
	values := make([]any, len(all))
	for i, field := range all {
		values[i] = field.Addr().Interface()
	}
	return cbor.Marshal(values)
}

// Unmarshal reverses Marshal. It ignores elements that the struct has no field for.
func Unmarshal(data []byte, ptr any, required int) error {
	var elements []cbor.RawMessage
	if err := cbor.Unmarshal(data, &elements); err != nil {
		return err
	}
	if len(elements) < required {
		return fmt.Errorf("%T has %d fields, and needs %d", ptr, len(elements), required)
	}
	all := fields(ptr)
	for i, field := range all[:min(len(all), len(elements))] {
		if err := Decode(elements[i], field.Addr().Interface()); err != nil {
			return err
		}
	}
	return nil
}
