package folder

import (
	"fmt"
	"maps"
	"testing"
)

func TestAttributesThatAreSetApartMerge(t *testing.T) {
	a, b := newDevice(t, "A"), newDevice(t, "B")
	shown := func(d *device) *Entry {
		e, err := d.Lookup("f")
		if err != nil {
			t.Fatal(err)
		}
		return &e
	}
	chmod := func(d *device, mode uint32) {
		d.do(func(p *Plan) error { return p.SetAttrs("f", Attrs{Mode: &mode}) })
	}
	tag := func(d *device, name, value string) {
		all := orEmpty(maps.Clone(shown(d).Xattrs()))
		if all["user."+name] = []byte(value); value == "" {
			delete(all, "user."+name)
		}
		d.do(func(p *Plan) error { return p.SetAttrs("f", Attrs{Xattrs: all}) })
	}
	expect := func(want string) {
		t.Helper()
		meet(a, b)
		for _, d := range []*device{a, b} {
			if got := fmt.Sprintf("%o %s", shown(d).Mode, shown(d).Xattrs()); got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
	}
	a.put("f", "bytes")
	meet(a, b)
	chmod(a, 0o600)
	tag(a, "a", "1")
	tag(b, "b", "2")
	expect("600 map[user.a:1 user.b:2]")
	tag(a, "b", "")
	chmod(b, 0o644)
	expect("644 map[user.a:1]")
	a.put("f", "other bytes")
	tag(a, "a", "3")
	tag(b, "c", "4")
	expect("644 map[user.a:3 user.c:4]")
}

func FuzzSettings(f *testing.F) {
	f.Add("\x01\x01\x00\x02", uint32(2))
	f.Fuzz(func(t *testing.T, field string, touches uint32) {
		m := Meta{Touches: touches}
		m.SetField(settingsTag, field)
		s := m.settings()
		m.setSettings(m.settings())
		for name := range s.since {
			if got := m.settings().of(name); got != s.of(name) || got > touches {
				t.Fatalf("%q was set at %d, and then at %d, of %d", name, s.of(name), got, touches)
			}
		}
	})
}
