package scim

// Names of attributes and operations count in any case. An attribute that Lockbox does not keep is
// ignored and not refused, since a deactivation may come in the same request.

import (
	"maps"
	"slices"
	"strings"

	"lockbox/internal/fleet/directory"
)

const (
	maxText   = 1024
	maxEmails = 16
)

// fields returns an object with its names in lower case.
func fields(what string, value any) (object, error) {
	o, ok := value.(object)
	if !ok {
		return nil, invalid("invalidValue", "%s must be an object", what)
	}
	folded := object{}
	for name, v := range o {
		folded[strings.ToLower(name)] = v
	}
	if len(folded) < len(o) {
		return nil, invalid("invalidSyntax", "%s has an attribute twice", what)
	}
	return folded, nil
}

// replace carries out a POST or a PUT. One that does not mention active leaves it as it is.
func replace(p *directory.Person, body object) error {
	*p = directory.Person{ID: p.ID, Created: p.Created, Active: p.Active}
	return setAll(p, "replace", body)
}

func patch(p *directory.Person, body object) error {
	body, err := fields("the body", body)
	if err != nil {
		return err
	}
	operations, _ := body["operations"].([]any)
	if len(operations) == 0 {
		return invalid("invalidSyntax", "a PATCH needs a list of Operations")
	}
	for _, operation := range operations {
		if err := operate(p, operation); err != nil {
			return err
		}
	}
	return nil
}

func operate(p *directory.Person, operation any) error {
	o, err := fields("an operation", operation)
	if err != nil {
		return err
	}
	op, _ := o["op"].(string)
	where, isText := o["path"].(string)
	value, hasValue := o["value"]
	switch op = strings.ToLower(op); {
	case op != "add" && op != "replace" && op != "remove":
		return invalid("invalidSyntax", "op must be add, replace or remove, and not %.100q", op)
	case !isText && o["path"] != nil:
		return invalid("invalidPath", "a path must be a string")
	case op == "remove" && where == "":
		return invalid("noTarget", "remove needs a path")
	case op == "remove":
		value = nil
	case !hasValue:
		return invalid("invalidValue", "%s needs a value", op)
	case where == "":
		return setAll(p, op, value)
	}
	return set(p, op, where, value)
}

func setAll(p *directory.Person, op string, value any) error {
	if _, err := fields("a user", value); err != nil {
		return err
	}
	o := value.(object)
	for _, name := range slices.Sorted(maps.Keys(o)) {
		if err := set(p, op, name, o[name]); err != nil {
			return err
		}
	}
	return nil
}

// set gives one attribute a value, or with nil removes it.
func set(p *directory.Person, op, where string, value any) error {
	at, err := parsePath(where)
	switch lower := strings.ToLower(where); {
	case lower == strings.ToLower(userSchema):
		return setAll(p, op, value)
	case strings.HasPrefix(lower, "urn:") && !strings.HasPrefix(lower, coreSchema): // An extension's name need not look like a path.
		return nil
	case err != nil:
		return err
	}
	text := map[string]*string{"username": &p.UserName, "externalid": &p.ExternalID, "displayname": &p.DisplayName}[at.attribute]
	switch {
	case at.attribute == "emails":
		return setEmails(p, op, at, value)
	case at.attribute == "name":
		return setParts(&p.Name, at, value, setNamePart)
	case text == nil && at.attribute != "active":
		return nil
	case at.filter != "" || at.part != "":
		return invalid("invalidPath", "%s has no parts", at.attribute)
	case text != nil:
		return setText(text, at.attribute, value)
	}
	return setFlag(&p.Active, "active", value)
}

func setText(to *string, what string, value any) error {
	s, ok := value.(string)
	if !ok && value != nil || len(s) > maxText {
		return invalid("invalidValue", "%s must be a string of %d bytes at most", what, maxText)
	}
	*to = s
	return nil
}

// setFlag also takes "True" and "False", which Entra sends.
func setFlag(to *bool, what string, value any) error {
	switch s, _ := value.(string); {
	case value == true || strings.EqualFold(s, "true"):
		*to = true
	case value == false || strings.EqualFold(s, "false"):
		*to = false
	default:
		return invalid("invalidValue", "%s must be true or false", what)
	}
	return nil
}

// setParts is set for an attribute that has parts.
func setParts[T any](to *T, at path, value any, setPart func(to *T, part string, value any) error) error {
	if at.part != "" {
		return setPart(to, at.part, value)
	} else if value == nil {
		*to = *new(T)
		return nil
	}
	parts, err := fields(at.attribute, value)
	for part, value := range parts {
		if err := setPart(to, part, value); err != nil {
			return err
		}
	}
	return err
}

func setNamePart(n *directory.Name, part string, value any) error {
	if to := map[string]*string{"formatted": &n.Formatted, "givenname": &n.GivenName, "familyname": &n.FamilyName}[part]; to != nil {
		return setText(to, "name."+part, value)
	}
	return nil
}

func setEmailPart(e *directory.Email, part string, value any) error {
	switch {
	case part == "value":
		return setText(&e.Value, "emails.value", value)
	case part == "type":
		return setText(&e.Type, "emails.type", value)
	case part == "primary" && value == nil:
		e.Primary = false
	case part == "primary":
		return setFlag(&e.Primary, "emails.primary", value)
	}
	return nil
}

// setEmails keeps the first few, and drops the rest.
func setEmails(p *directory.Person, op string, at path, value any) error {
	defer func() {
		p.Emails = slices.DeleteFunc(p.Emails, func(e directory.Email) bool { return e == directory.Email{} })
		p.Emails = p.Emails[:min(len(p.Emails), maxEmails)]
	}()
	if at.filter != "" || at.part != "" {
		return setSomeEmails(p, at, value)
	}
	list, isList := value.([]any)
	if !isList && value != nil {
		list = []any{value}
	}
	if op != "add" {
		p.Emails = nil
	}
	for _, value := range list[:min(len(list), maxEmails)] {
		var e directory.Email
		if err := setParts(&e, at, value, setEmailPart); err != nil {
			return err
		} else if !slices.Contains(p.Emails, e) {
			p.Emails = append(p.Emails, e)
		}
	}
	return nil
}

// setSomeEmails changes those that pass a path's filter. If none does, it adds one, as Entra expects.
func setSomeEmails(p *directory.Person, at path, value any) (err error) {
	var part string
	var wanted any
	var fresh directory.Email
	if at.filter != "" {
		if part, wanted, err = parseEquality(at.filter); err != nil {
			return err
		} else if !slices.Contains([]string{"value", "type", "primary"}, part) {
			return nil
		} else if err := setEmailPart(&fresh, part, wanted); err != nil {
			return err
		}
	}
	passes := func(e directory.Email) bool {
		forced := e
		return setEmailPart(&forced, part, wanted) == nil && forced == e
	}
	if value != nil && !slices.ContainsFunc(p.Emails, passes) {
		p.Emails = append(p.Emails, fresh)
	}
	for i, e := range p.Emails {
		if passes(e) && err == nil {
			err = setParts(&p.Emails[i], at, value, setEmailPart)
		}
	}
	return err
}
