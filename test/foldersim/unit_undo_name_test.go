package foldersim

import (
	"maps"
	"testing"

	"lockbox/internal/shell/files"
)

func TestUndoTakesBackTheRenameOfAUnitThatHasBeenCopiedSince(t *testing.T) {
	const taken, chosen = "taken.app", "chosen.app"
	for name, ownerRenames := range map[string]bool{"back": false, "the owner's later name stays": true} {
		t.Run(name, func(t *testing.T) {
			pastScene(t, 4, withHistory, func(s past, owner, thief, _ *device) {
				rename := func(d *device, from, to string) {
					s.program(d, func(f *files.Folder) (files.Result, error) { return f.Rename(s.ctx, from, to, files.RenameOptions{}) })
				}
				since, _ := s.moment()
				s.isolate(thief)
				s.save(thief, unitName+"/a")
				rename(thief, unitName, taken)
				s.save(owner, unitName+"/b")
				mine, want := s.states(owner)[unitName], unitName
				if s.meet(); ownerRenames {
					rename(owner, taken, chosen)
					s.meet()
					want = chosen
				}
				for range 2 {
					s.wantOutcome(s.undo(owner, thief, since), "")
					for _, d := range s.devices {
						got := s.states(d)
						if !ownerRenames && !maps.Equal(got, map[string]string{want: mine}) || got[want] == "" || ownerRenames && got[unitName] != "" {
							s.fail("%s has %q, want %s with %q", d.name, got, want, mine)
						}
					}
				}
			})
		})
	}
}
