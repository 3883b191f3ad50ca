package ignore

import "testing"

func TestLitterIsKnownByName(t *testing.T) {
	for want, names := range map[bool][]string{
		true:  {".DS_Store", "a/._x.pdf", "Thumbs.db", "desktop.ini", "~$port.docx", "~$B.XLSM", ".~lock.a.odt#", AsideName("Thumbs.db", "ABC234")},
		false: {"._", "~$5 notes.txt", "~WRL0001.tmp", "thumbs.db", "._x/y", "._config.yml.swp", ".__init__.py.Ab12Cd", "my desktop.ini"},
	} {
		for _, name := range names {
			if IsLitter(name) != want {
				t.Errorf("IsLitter(%q) is not %v", name, want)
			}
		}
	}
}
