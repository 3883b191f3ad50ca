package adminapi

import (
	"cmp"
	"encoding/json"
	"reflect"
	"regexp"
	"strings"
	"time"
)

const descriptionPath = "/v1/openapi.json"

type object = map[string]any

// media stands for an answer that has no Go type, and lists its content types.
type media []string

// describe returns the OpenAPI description of some routes.
func describe(all []route) object {
	paths, types := map[string]object{}, schemas{}
	for _, r := range append(all, route{id: "getDescription", method: "GET", path: descriptionPath, about: "This description.", answer: media{"application/json"}}) {
		if paths[r.path] == nil {
			paths[r.path] = object{}
		}
		paths[r.path][strings.ToLower(r.method)] = types.operation(r)
	}
	return object{
		"openapi": "3.0.3", "paths": paths, "security": []object{{"token": []string{}}},
		"info": object{
			"title": "Lockbox admin API", "version": "1",
			"description": "An answer with the field partial was made without some hubs. Answers may gain fields.",
		},
		"components": object{"schemas": types, "securitySchemes": object{"token": object{"type": "http", "scheme": "bearer"}}},
	}
}

// schemas has the description of each struct, by name.
type schemas map[string]object

func (s schemas) operation(r route) object {
	responses := object{"200": s.response("Done.", r.answer), "default": s.response("Refused.", refusal{})}
	op := object{"operationId": r.id, "summary": r.about, "responses": responses, "description": "The least role is " + string(r.need) + "."}
	if r.need == "" {
		op["description"], op["security"] = "It needs no token.", []object{}
	}
	params, body := []object{}, shape{}
	if strings.Contains(r.path, "{id}") {
		params = append(params, object{"name": "id", "in": "path", "required": true, "schema": object{"type": "string"}})
	}
	for _, p := range r.params {
		if body.add(p.name, p.schema(), p.required); r.act == nil {
			params = append(params, object{"name": p.name, "in": "query", "required": p.required, "description": p.about, "schema": p.schema()})
		}
	}
	if r.act != nil {
		responses["200"], responses["202"] = s.response("Done.", result{}), s.response("Taken, and not done: see the outcome.", result{})
		params = append(params, object{
			"name": keyHeader, "in": "header", "schema": object{"type": "string", "pattern": keyForm.String()},
			"description": "Names this request, such as by its ticket. For 30 days a repeat does nothing new.",
		})
	}
	if r.act != nil && len(r.params) > 0 {
		schema := body.schema()
		schema["additionalProperties"] = false
		op["requestBody"] = object{"required": true, "content": object{"application/json": object{"schema": schema}}}
	}
	op["parameters"] = params
	return op
}

func (s schemas) response(about string, answer any) object {
	content := object{}
	if kinds, ok := answer.(media); ok {
		for _, kind := range kinds {
			content[kind] = object{}
		}
	} else if answer != nil {
		content["application/json"] = object{"schema": s.of(reflect.TypeOf(answer))}
	}
	return object{"description": about, "content": content}
}

func (p param) schema() object {
	schema := object{"type": "string", "minLength": 1}
	var usual any = p.usual
	switch {
	case p.max > 0:
		schema, usual = object{"type": "integer", "minimum": p.min, "maximum": p.max}, json.Number(p.usual)
	case p.isTime:
		schema["format"] = "date-time"
	case p.oneOf != nil:
		schema["enum"] = p.oneOf
	}
	if schema["description"] = p.about; p.usual != "" {
		schema["default"] = usual
	}
	return schema
}

// instance matches the name of a generic type, such as list[lockbox/internal/fleet/admin.User].
var instance = regexp.MustCompile(`\[.*\.(\w+)\]`)

// of describes what encoding/json makes of a type.
func (s schemas) of(t reflect.Type) object {
	switch v := reflect.Zero(t); {
	case t == reflect.TypeFor[time.Time]():
		return object{"type": "string", "format": "date-time"}
	case t.Kind() == reflect.Pointer:
		return s.of(t.Elem())
	case t.Kind() == reflect.String:
		return object{"type": "string"}
	case t.Kind() == reflect.Bool:
		return object{"type": "boolean"}
	case v.CanInt(), v.CanUint():
		return object{"type": "integer", "format": "int64"}
	case t.Kind() == reflect.Slice:
		return object{"type": "array", "items": s.of(t.Elem())}
	case t.Kind() == reflect.Map:
		return object{"type": "object", "additionalProperties": s.of(t.Elem())}
	}
	name := instance.ReplaceAllString(t.Name(), "Of${1}s")
	if name = strings.ToUpper(name[:1]) + name[1:]; s[name] == nil {
		s[name] = s.fields(t)
	}
	return object{"$ref": "#/components/schemas/" + name}
}

func (s schemas) fields(t reflect.Type) object {
	var all shape
	for _, f := range reflect.VisibleFields(t) {
		name, options, _ := strings.Cut(f.Tag.Get("json"), ",")
		if f.Anonymous || !f.IsExported() || name == "-" {
			continue
		}
		schema := s.of(f.Type)
		if about, ok := f.Tag.Lookup("doc"); ok {
			schema["description"] = about
		}
		if values, ok := f.Tag.Lookup("enum"); ok {
			schema["enum"] = strings.Split(values, ",")
		}
		all.add(cmp.Or(name, f.Name), schema, !strings.Contains(options, "omit"))
	}
	return all.schema()
}

// A shape is the fields of a JSON object.
type shape struct {
	properties object
	required   []string
}

func (s *shape) add(name string, schema object, required bool) {
	if s.properties == nil {
		s.properties = object{}
	}
	if s.properties[name] = schema; required {
		s.required = append(s.required, name)
	}
}

func (s *shape) schema() object {
	schema := object{"type": "object", "properties": s.properties}
	if s.required != nil {
		schema["required"] = s.required
	}
	return schema
}
