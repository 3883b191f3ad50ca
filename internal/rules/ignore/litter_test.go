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

func TestOnlyWhatItsProgramWroteIsDisposable(t *testing.T) {
	for name, written := range map[string]string{
		"._notes":       "\x00\x05\x16\x07\x00\x02",
		".DS_Store":     "\x00\x00\x00\x01Bud1\x00",
		"Thumbs.db":     "\xd0\xcf\x11\xe0\xa1\xb1",
		"desktop.ini":   "\xff\xfe\r\x00\n\x00[\x00V\x00i\x00e\x00w\x00S\x00t\x00a\x00t\x00e\x00]\x00",
		"Desktop.ini":   "[.ShellClassInfo]\r\n",
		"~$budget.xlsx": "\x03Ada   \x03\x00A\x00d\x00a\x00",
		".~lock.a.odt#": ",ada,laptop,08.01.2027 10:15,file:///home/ada/.config/libreoffice/4;",
	} {
		for content, want := range map[string]bool{written: true, "": true, "my own\n": false, "[mine]\n": false, "PK\x03\x04\x00": false} {
			for _, name := range []string{name, AsideName(name, "ABC234")} {
				if Disposable(name, int64(len(content)), []byte(content)) != want {
					t.Errorf("Disposable(%q, %q) is not %v", name, content, want)
				}
			}
		}
	}
}
