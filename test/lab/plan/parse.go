package plan

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// Parse reads and checks a workload file.
func Parse(data []byte) (*Workload, error) {
	var tree map[string]any
	if err := json.Unmarshal(data, &tree); err != nil {
		return nil, fmt.Errorf("a workload is one JSON object: %w", err)
	}
	if tree["format"] != 1.0 && tree["format"] != 2.0 {
		return nil, fmt.Errorf("the workload has format %#v, and this program reads formats 1 and 2", tree["format"])
	}
	w := new(Workload)
	if err := json.Unmarshal(data, w); err != nil {
		return nil, err
	}
	if err := w.checkShape("workload", tree, reflect.TypeFor[Workload]()); err != nil {
		return nil, err
	}
	return w, w.Validate()
}

// checkShape finds what encoding/json lets pass: fields that are unknown,
// missing or null, and rows of the wrong length. The value has already been
// decoded into t, so their kinds agree.
func (w *Workload) checkShape(where string, value any, t reflect.Type) error {
	switch value := value.(type) {
	case nil:
		return fmt.Errorf("%s is null", where)
	case []any:
		if t.Kind() == reflect.Array && len(value) != t.Len() {
			return fmt.Errorf("%s needs %d numbers", where, t.Len())
		}
		for i, item := range value {
			if err := w.checkShape(fmt.Sprintf("%s[%d]", where, i), item, t.Elem()); err != nil {
				return err
			}
		}
	case map[string]any:
		if t.Kind() == reflect.Struct {
			return w.checkFields(where, value, t)
		}
		for _, name := range slices.Sorted(maps.Keys(value)) {
			if err := w.checkShape(where+"."+strconv.Quote(name), value[name], t.Elem()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *Workload) checkFields(where string, object map[string]any, t reflect.Type) error {
	var known []string
	for field := range t.Fields() {
		name, _, optional := strings.Cut(field.Tag.Get("json"), ",")
		known = append(known, name)
		value, present := object[name]
		if only := field.Tag.Get("format"); only != "" && only != strconv.Itoa(w.Format) {
			if present {
				return fmt.Errorf("%s has the field %q, which only format %s has", where, name, only)
			}
		} else if present {
			if err := w.checkShape(where+"."+name, value, field.Type); err != nil {
				return err
			}
		} else if !optional {
			return fmt.Errorf("%s lacks the field %q", where, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(object)) {
		if !slices.Contains(known, name) {
			return fmt.Errorf("%s has the unknown field %q", where, name)
		}
	}
	return nil
}
