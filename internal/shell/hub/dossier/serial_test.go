package dossier

import "testing"

func TestPlaceholdersAreNoSerialNumbers(t *testing.T) {
	for text, want := range map[string]string{
		" pf3abc12\n": "PF3ABC12", "FVFXQWERJHCD": "FVFXQWERJHCD", "CZC123456789": "CZC123456789", "VMware-56 4d 0a": "VMWARE-56 4D 0A",
		"Default string": "", "To Be Filled By O.E.M.": "", "System Serial Number": "", "Not Specified": "", "None": "",
		"0123456789": "", "00000000": "", "0": "", "PF3\x1b[2J": "",
	} {
		if got := Serial(text); got != want {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}

func FuzzSerial(f *testing.F) {
	f.Add(" pf3abc12\n")
	f.Fuzz(func(t *testing.T, text string) {
		if got := Serial(text); Serial(got) != got || len(got) > 64 {
			t.Errorf("%q gives %q, and then %q", text, got, Serial(got))
		}
	})
}
