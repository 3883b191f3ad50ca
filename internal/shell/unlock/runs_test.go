package unlock

import (
	"slices"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

func TestOnlyAStartInTheSamePlaceEndsARunThatWasKilled(t *testing.T) {
	list := &org.HubList{Hubs: []org.Hub{{Addr: "hub:1", Key: org.Key{1}}}}
	for _, c := range []struct {
		killed, next string
		ends         bool
	}{{"here", "here", true}, {"here", "an image", false}, {"", "", false}} {
		home := disk.Dir(t.TempDir())
		var killed []share.Run
		for range 2 {
			_, m := BeginRun(home, c.killed).owed(list, share.Home{})
			killed = append(killed, m.Current)
		}
		ended := BeginRun(home, c.next).End()
		if slices.Contains(ended, killed[0]) != (c.killed != "") || slices.Contains(ended, killed[1]) != c.ends {
			t.Errorf("%+v: of %x, it ends %x", c, killed, ended)
		}
	}
}
