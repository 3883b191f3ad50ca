package mount_test

import "testing"

func TestMoveIntoTheTrashIsADeletion(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir -p .Trash-0/files tax/old; echo /tax/old/key > .lockboxignore
		printf draft > offer; printf sums > tax/sums; printf form > tax/old/form; printf secret > tax/old/key`)
	sync(a, b)
	b.Stop()
	a.sh(`mv offer tax .Trash-0/files; test ! -e tax; test "$(cat .Trash-0/files/tax/old/*)" = formsecret`)
	a.Stop()
	b.up()
	b.sh(`printf ' more' >> offer; printf ' more' >> tax/sums`)
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	b.expect("offer", "draft more")
	b.expect("tax/sums", "sums more")
	b.expect(".Trash-0/files/offer", "draft")
	b.expectFiles(".Trash-0/files/tax/old", "form")
	a.expect(".Trash-0/files/tax/old/key", "secret")

	b.sh(`test ! -e tax/old; rm -r .Trash-0/files/*`)
	b.Run("restore", "tax")
	if got := b.Cat("tax/old/form"); got != "form" {
		t.Errorf("the restored file has %q", got)
	}
}

func TestTrashingSendsNoIgnoredFile(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir -p .Trash-0/files app; printf '*.env\nkeys/\n' > app/.lockboxignore; printf plain > b.env`)
	sync(a, b)
	a.sh(`mkdir app/keys; printf secret | tee app/a.env app/b.env > app/keys/id
		mv b.env .Trash-0/files; rm .Trash-0/files/b.env
		mv app/a.env app/b.env app/keys .Trash-0/files; printf plain > .Trash-0/files/other`)
	sync(a, b)
	b.sh(`test "$(ls -A .Trash-0/files)" = other`)
	a.sh(`cd .Trash-0/files; mv a.env b.env keys ../../app`)
	sync(a, b)
	b.sh(`test "$(ls -A app)" = .lockboxignore`)
	for _, name := range []string{"a.env", "b.env", "keys/id"} {
		a.expect("app/"+name, "secret")
	}
}

func TestRestoredRepositoryHasJustTheFilesThatItHad(t *testing.T) {
	a, b := pair(t)
	a.sh(`git init -q --bare -b main d/bare; git init -q -b main d/work; cd d/work
		git -c user.name=a -c user.email=a@b commit -q --allow-empty -m1; git push -q ../bare main`)
	sync(a, b)
	const list = `find d -type f | sort`
	before := b.sh(list)
	a.Run("rm", "-r", "d")
	sync(a, b)
	b.Run("restore", "d")
	if after := b.sh(list); after != before {
		t.Errorf("it had\n%s\nand has\n%s", before, after)
	}
}

func TestTheTrashsNoteOfAnIgnoredFileStaysHere(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir -p .Trash-0/files .Trash-0/info; echo '*.key' > .lockboxignore; touch secret.key plain .Trash-0/info/older.trashinfo`)
	sync(a, b)
	b.Stop() // A note would be sent if its move were slow.
	a.Stop()
	a.up()
	a.sh(`set -C; for f in secret.key plain; do
		note=.Trash-0/info/$f.trashinfo; : > $note; echo "Path=$f" > $note.new; mv $note.new $note; mv $f .Trash-0/files; done`)
	b.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	a.expectFiles(".Trash-0/info", "", "Path=plain\n", "Path=secret.key\n")
	b.expectFiles(".Trash-0/info", "", "Path=plain\n")
	b.Try(nil, "restore", "/", "--wait", "saved")
	b.expectOutput(`grep -rl secret . || true`, "")
}
