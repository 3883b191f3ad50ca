package order

import "testing"

func TestRoleOf(t *testing.T) {
	for want, paths := range map[Role][]string{
		Plain:   {"", "index", "notes/refs/paper.pdf", "r/.git/config", "r/objects", "game/objects/door.png", "db", "wal", "r/.git/refs"},
		Object:  {"r/.git/objects/ab/cdef", "bare/objects/pack/pack-1.idx", "r/.git/modules/m/objects/ab/cdef"},
		Pointer: {"r/.git/index", "r/.git/ORIG_HEAD", "bare/HEAD", "bare/packed-refs", "bare/refs/heads/objects/x", "r/.git/logs/refs/stash", "r/.git/objects/info/commit-graph"},
	} {
		for _, path := range paths {
			if got := RoleOf(path); got != want {
				t.Errorf("%q has role %d, want %d", path, got, want)
			}
		}
	}
}
