package org

import (
	"slices"
	"strings"
	"testing"

	"lockbox/internal/base/must"
)

func TestTheLatestSiteSurvivesAUnionOfLists(t *testing.T) {
	root, admin := NewKey(), KeyOf(NewKey())
	list := must.Get(HubList{Org: "Example", Hubs: []Hub{{Addr: "a:1"}, {Addr: "b:1", Site: "us"}}, Revoked: []Key{admin}}.Sign(root))
	var union []Key
	for _, site := range []string{"zurich", strings.Repeat("a", 24), "", "eu"} {
		next := *list
		next.Hubs = []Hub{{Addr: "a:1", Site: site}, list.Hubs[1]}
		list = must.Get(next.Sign(root))
		union = slices.Concat(list.Revoked, union)
		merged := HubList{Hubs: []Hub{{Addr: "a:1"}, {Addr: "b:1"}}}
		if merged.SetRevoked(union); !slices.Equal(list.Hubs, next.Hubs) || !slices.Equal(merged.Hubs, next.Hubs) {
			t.Errorf("for %q the list has %v, and the union %v", site, list.Hubs, merged.Hubs)
		}
		if len(list.Revoked) != 3 || !slices.Equal(list.RevokedAdmins(), []Key{admin}) {
			t.Errorf("the list revokes %v", list.Revoked)
		}
	}
}

func FuzzSite(f *testing.F) {
	for _, site := range []string{"", "eu-west.1", "EU", "a\x00", "a\n", "a:1", strings.Repeat("a", 25)} {
		f.Add(site)
	}
	root := NewKey()
	f.Fuzz(func(t *testing.T, site string) {
		list, err := HubList{Org: "Example", Hubs: []Hub{{Addr: "a:1", Site: site}}}.Sign(root)
		if (err == nil) != (CheckSite(site) == nil) || err == nil && list.Hubs[0].Site != site {
			t.Fatalf("%q gives %v, %v", site, list, err)
		}
	})
}
