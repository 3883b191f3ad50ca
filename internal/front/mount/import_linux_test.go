package mount_test

import (
	"os"
	"strings"
	"testing"
)

func TestGitFindsAWholeRepositoryAfterItsImporterIsLost(t *testing.T) {
	a, b := pair(t, "git")
	local := a.world.Path("local")
	a.sh(`git init -q "$1"; cd "$1"; echo 1 > small; git add .; git commit -qm first`, local)
	a.Run("put", local, "work")
	sync(a, b)
	a.Stop()
	a.Up("--mount", a.dir, "--upload-limit", "300KB")
	a.world.Settle(a.Node, b.Node)

	// The large object takes longer than any wait here.
	a.sh(`cd "$1"; head -c 60000000 /dev/urandom > big; for i in $(seq 600); do echo $i > f$i; done
		git add .; git commit -qm second; rm big`, local)
	a.Run("put", local, "work", "--wait", "saved")
	a.world.WriteFile("later/mark", "")
	a.Run("put", a.world.Path("later"), "later", "--wait", "saved")
	a.world.Eventually("all else has come", func() error {
		var entries []struct{ Local bool }
		b.JSON(&entries, "ls", "-R", "work")
		here := 0
		for _, e := range entries {
			if e.Local {
				here++
			}
		}
		_, err := os.Stat(b.path("later/mark"))
		return errIf(err != nil || here < 600 || b.Status().BytesReceived < 2<<20, "it has not")
	})
	a.kill()
	for _, evict := range []bool{false, true} {
		if evict {
			b.UsePhrase(a.Phrase)
			b.Run("evict", "laptop", "--yes")
		}
		out := b.sh(`cp -r work/.git "$1"; cd "$1"; git fsck --full --no-dangling --no-progress 2>&1; git log --format=%s`, t.TempDir())
		if strings.TrimSpace(out) != "first" {
			t.Errorf("evicted %v: %s", evict, out)
		}
	}
}
