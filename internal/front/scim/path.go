package scim

// Directories send only paths and tests of equality. That part of SCIM's grammar does
// not nest, so regular expressions read it, in time that follows its length.

import (
	"encoding/json"
	"regexp"
	"strings"
)

var (
	pathPattern     = regexp.MustCompile(`(?is)^(?:(urn:[^\s\[\]"]+):)?([a-z$][\w-]*)(?:\[(.+)\])?(?:\.([a-z$][\w-]*))?$`)
	equalityPattern = regexp.MustCompile(`(?is)^\s*([^\s\[]+) +eq +(.+)$`)
)

// A path is attribute[filter].part, with the names in lower case. One of an extension's schema is the zero path.
type path struct{ attribute, filter, part string }

func parsePath(s string) (path, error) {
	if n := len(userSchema); len(s) > n && s[n] == '.' && strings.EqualFold(s[:n], userSchema) { // Some put a dot for the colon.
		s = s[n+1:]
	}
	switch m := pathPattern.FindStringSubmatch(s); {
	case m == nil:
		return path{}, invalid("invalidPath", "%.100q is not the path of an attribute", s)
	case m[1] != "" && !strings.EqualFold(m[1], userSchema):
		return path{}, nil
	default:
		return path{strings.ToLower(m[2]), m[3], strings.ToLower(m[4])}, nil
	}
}

// parseEquality reads a filter of the form `attribute eq value`.
func parseEquality(filter string) (attribute string, value any, err error) {
	if m := equalityPattern.FindStringSubmatch(filter); m != nil && json.Unmarshal([]byte(m[2]), &value) == nil {
		if at, err := parsePath(m[1]); err == nil && at.part == "" {
			return at.attribute, value, nil
		}
	}
	return "", nil, invalid("invalidFilter", `the filter %.100q is not of the form: attribute eq "value"`, filter)
}
