package cli

import (
	"slices"
	"testing"
)

func TestOneFoldersFlagsAreNotAnothers(t *testing.T) {
	flags := upFlags{NoLAN: true, Listen: ":7700", Mount: "here", UploadLimit: 1, CacheSize: new(byteSize), HistoryDays: new(uint16), HistorySize: new(byteSize)}
	machine, named, err := (&env{homeFlag: t.TempDir()}).homes(flags)
	if err != nil || named.(pageHome).flags != flags {
		t.Errorf("the named home is %+v: %v", named, err)
	}
	if got := machine.(userHomes).at(t.TempDir()).flags.args(); !slices.Equal(got, []string{"--no-lan=true"}) {
		t.Errorf("another is started with %q", got)
	}
}
