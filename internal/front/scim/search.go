package scim

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"

	"lockbox/internal/fleet/directory"
)

const (
	defaultPage = 100
	maxPage     = 1000
)

func listOf(resources []any, start, total int) object {
	return object{"schemas": []string{messageSchema + "ListResponse"}, "totalResults": total, "startIndex": start, "itemsPerPage": len(resources), "Resources": resources}
}

func search(d *directory.Directory, r *http.Request) (any, error) {
	// A filter that is dropped would match everyone, and the directory would take the first for its person.
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, invalid("invalidFilter", "the query is malformed: %v", err)
	}
	start, startErr := strconv.Atoi(cmp.Or(query.Get("startIndex"), "1"))
	count, countErr := strconv.Atoi(cmp.Or(query.Get("count"), strconv.Itoa(defaultPage)))
	if startErr != nil || countErr != nil {
		return nil, invalid("invalidValue", "startIndex and count must be whole numbers")
	}
	start, count = max(start, 1), min(max(count, 0), maxPage)
	var people []directory.Person
	var total int
	if !query.Has("filter") {
		people, total = d.List(start-1, count)
	} else if people, err = matching(r.Context(), d, query.Get("filter")); err != nil {
		return nil, err
	} else {
		total, people = len(people), people[min(start-1, len(people)):]
	}
	users := []any{}
	for _, p := range people[:min(count, len(people))] {
		users = append(users, userOf(r, p))
	}
	return listOf(users, start, total), nil
}

func matching(ctx context.Context, d *directory.Directory, filter string) ([]directory.Person, error) {
	attribute, value, err := parseEquality(filter)
	switch wanted, isText := value.(string); {
	case err != nil:
		return nil, err
	case isText && attribute == "username":
		return d.WithUserName(wanted), nil
	case isText && attribute == "externalid":
		return d.WithExternalID(wanted), nil
	case isText && attribute == "id":
		p, err := d.Get(ctx, wanted)
		if errors.Is(err, directory.ErrUnknown) {
			return nil, nil
		}
		return []directory.Person{p}, err
	}
	return nil, invalid("invalidFilter", "a filter must compare userName, externalId or id with a string")
}
