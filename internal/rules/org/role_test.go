package org

import "testing"

func FuzzATagReadsBackAsItWasSigned(f *testing.F) {
	f.Add("sam (helpdesk)", uint8(Admin))
	f.Add("sam ⟨helpdesk until 2028-01-09T00:00:00Z⟩", uint8(Admin))
	f.Add("sam ⟨admin until 2028-01-09T00:00:00Z⟩", uint8(User))
	f.Add("sam ⟨helpdesk until 2028-01-09T00:00:00Z⟩", uint8(Auditor))
	f.Fuzz(func(t *testing.T, name string, role uint8) {
		signed := Role(role) % Helpdesk
		c := Cert{Role: signed, Name: name}
		c.readTag()
		if gotRole, gotName := c.signedAs(); gotRole != signed || gotName != name || signed != Admin && c.Role != signed {
			t.Errorf("%q as role %d reads as %+v", name, signed, c)
		}
	})
}
