package mount_test

import "testing"

func TestABareRepositoryThatIsMadeAgainSyncsItsConfig(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`touch .DS_Store; git init -q --bare r.git; touch r.git/config.lock; rm r.git/config.lock`)
	a.sh(`rm -r r.git; mkdir r.git; cd r.git; echo '[core]' > config.lock; mv config.lock config; git init -q --bare`)
	sync(a, b)
	b.expect("r.git/config", a.read("r.git/config"))
}

func TestAWorkingTreeUnderABareRepositorysWorktreesSyncsItsLockFile(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(commitNamed+`git init -q "$1"; (cd "$1"; commit Cargo.lock); git clone -q --bare "$1" r.git
		mkdir -p r.git/worktrees; git -C r.git worktree add -q worktrees/tree`, a.world.Path("source"))
	sync(a, b)
	b.expect("r.git/worktrees/tree/Cargo.lock", "Cargo.lock\n")
}
