package mount_test

import (
	"strings"
	"testing"
)

func TestAStaleCopySparesTheEditHoweverItIsTakenAndPutBack(t *testing.T) {
	const backwards = `python3 -c '
import os, sys
f, data = os.open("f", os.O_RDWR | os.O_SYNC), open(sys.argv[1], "rb").read()
for at in reversed(range(0, len(data), 20000)): os.pwrite(f, data[at:at+20000], at)' "$2"`
	ways := map[string]string{
		"cp":        `cp "$2" f`,
		"looked at": `cat f; cp "$2" f`,
		"install":   `install "$2" f`,
		"moved":     `cp "$2" new; mv new f`,
		"removed":   `cp "$2" new; rm f; mv new f`,
		"later":     `rm f`,
		"synced":    `dd if="$2" of=f bs=20000 conv=notrunc oflag=sync`,
		"backwards": backwards,
		"delta":     `rsync --no-whole-file "$2" f`,
	}
	for name, flags := range map[string][]string{"least history": {"--history-days=0", "--history-size=0"}, "usual history": nil} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "dd", "python3", "rsync")
			restart := func() {
				for _, d := range []*device{a, b} {
					d.Stop()
					d.Up(append(flags, "--mount", d.dir)...)
				}
				a.world.Settle(a.Node, b.Node)
			}
			restart()
			text := func(dir string) string { return strings.Repeat("a line of "+dir+"\n", 5000) }
			for dir := range ways {
				b.Put(dir+"/f", text(dir))
			}
			sync(b, a)
			copies := map[string]string{}
			for dir := range ways {
				copies[dir] = a.world.WriteFile(dir, a.Run("cat", dir+"/f")+"from A\n")
				b.sh(`echo B >> "$1/f"`, dir)
			}
			sync(b, a)
			for dir, save := range ways {
				a.sh(`cd "$1"; `+save, dir, copies[dir])
			}
			a.Run("sync", "--wait", "all") // Now nothing is kept for an absent member's sake.
			restart()                      // A start thins history.
			a.sh(`cp "$1" later/f`, copies["later"])
			restart()
			sync(a, b)
			for dir := range ways {
				b.expectFiles(dir, text(dir)+"from A\n", text(dir)+"B\n")
			}
			a.Run("verify")
		})
	}
}

func TestAKillBetweenSyncedPiecesSparesTheEdit(t *testing.T) {
	a, b := pair(t, "dd")
	a.write("f", "original")
	sync(a, b)
	b.overwrite("f", "BBBB")
	sync(b, a)
	_, err := a.start(`exec dd bs=1 conv=notrunc oflag=sync of=f`).in.Write([]byte("AAA"))
	must(t, err)
	b.eventually("f", "AAAB")
	a.kill()
	b.expectFiles(".", "AAAB", "BBBB")
}

func TestSyncedUpdatesToPartsMakeNoCopy(t *testing.T) {
	a, b := pair(t, "dd")
	a.write("f", "original")
	sync(a, b)
	b.overwrite("f", "BBBBBB")
	sync(b, a)
	a.sh(`printf A | dd conv=notrunc oflag=sync of=f; printf AA | dd bs=1 seek=3 conv=notrunc oflag=sync of=f`)
	a.expectFiles(".", "ABBAAB")
}

func TestABlindSaveSparesAFileThatHasJustBeenMade(t *testing.T) {
	a, b := pair(t, "rsync")
	source := t.TempDir()
	a.sh(`printf A > "$1/f"; touch -d 2001-01-01 "$1/f"`, source) // rsync skips a file of the same size and time.
	both, ours := []string{"A", "B"}, []string{"A"}
	cases := map[string]struct {
		save string
		want []string
	}{
		"redirect": {`printf A > f`, both},
		"rename":   {`printf A > new; mv new f`, both},
		"install":  {`printf A > new; install new f; rm new`, both},
		"delete":   {`rm f; printf A > f`, both},
		"known":    {`cat f; rm f; printf A > f`, both},
		"loaded":   {load + `load f; printf A > f`, ours},
		"same":     {`printf B > f`, []string{"B"}},
		"append":   {`printf A >> f`, []string{"BA"}},
		"read":     {`cat f; printf A > f`, both},
		"listed":   {`ls; printf A > f`, both},
		"opened":   {`: < f; printf A > f`, both},
		"rsync":    {`rsync -a "$2/" .`, both},
		"delta":    {`rsync -a --no-whole-file "$2/" .`, both},
		"sums":     {`rsync -ac "$2/" .`, both},
		"mirror":   {`rsync -a --delete "$2/" .`, both},
		"in place": {`rsync -a --inplace --no-whole-file "$2/" .`, both},
		"meant":    {`cat f; rsync -ac "$2/" .`, both},
		"fetched":  {`rsync -a ./ "$2.copy"; rsync -ac "$2/" .`, both},
	}
	for dir := range cases {
		b.sh(`mkdir "$1"; printf B > "$1/f"`, dir)
	}
	sync(b, a)
	for dir, c := range cases {
		a.sh(`cd "$1"; `+c.save, dir, source)
	}
	sync(a, b)
	for dir, c := range cases {
		b.expectFiles(dir, c.want...)
		b.expect(dir+"/f", c.want[0])
	}
}
