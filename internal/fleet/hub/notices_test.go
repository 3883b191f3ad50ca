package hub

import (
	"log/slog"
	"strings"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/org"
)

func TestEachActOfAnAdminIsLoggedOnce(t *testing.T) {
	root, key := org.NewKey(), org.NewKey()
	sam := must.Get(org.CertifyAdmin(root, "sam", org.KeyOf(key)))
	list := must.Get(org.HubList{Org: "org", Serial: 1}.Sign(root))
	var out strings.Builder
	s := &server{log: slog.New(slog.NewTextHandler(&out, nil))}
	s.register = must.Get(register.Open(disk.Dir(t.TempDir()), list.Root))
	s.register.Entered = s.logNotice
	for want, notice := range map[string][]byte{
		"admin=sam":        org.CertNotice(sam),
		"user=ann":         org.Statement{Kind: org.Enrolled, Users: []org.Enrollee{{Name: "ann"}}}.SignAsAdmin(sam, key),
		"ended":            org.Statement{Kind: org.Ended, User: "bob"}.SignAsAdmin(sam, key),
		"offboarded":       org.Statement{Kind: org.Offboarded, User: "bob"}.SignAsAdmin(sam, key),
		"needs_hubs=false": org.Statement{Kind: org.Ruled}.SignAsRoot(list, root),
		"released":         org.Statement{Kind: org.Released, Keys: []org.Key{{}}}.SignAsRoot(list, root),
		"serial=1":         org.Statement{Kind: org.Relisted}.SignAsRoot(list, root),
	} {
		out.Reset()
		if err := s.register.Take(notice, notice); err != nil || strings.Count(out.String(), want) != 1 {
			t.Errorf("the log has %q, and not one %q: %v", out.String(), want, err)
		}
	}
}
