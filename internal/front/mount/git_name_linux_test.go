package mount_test

import "testing"

// git takes no lock while it works out which objects it can delete, or deletes them.
// In the other side of a conflict those may be the only copies.
func TestARepositoryKeepsItsNameWhileGitRuns(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -q r; git -C r commit -qm first --allow-empty`)
	sync(a, b)
	b.Stop()
	a.sh(`git -C r commit -qm earlier --allow-empty`)
	a.Stop()
	b.up()
	b.sh(`git -C r commit -qm later --allow-empty`)
	b.Stop()
	a.up()

	git := a.start(`exec git -C r -c 'alias.steps=!sh -e' steps`)
	git.do(`git log -1 | grep earlier`)
	b.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	git.do(`git log -1 | grep earlier`)
	git.finish()
	sync(a, b)
	a.sh(`git -C r log -1 | grep later; git -C r/.git\ * log -1 | grep earlier`)
}
