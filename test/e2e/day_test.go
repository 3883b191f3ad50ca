//go:build linux

package e2e

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

var dayDisk = flag.Int("day-disk", 50, "the small disk of TestADayOnASmallDisk, in MB; the folder is ten times that")

// hourOfWork is run in the mount, with the hour as $1.
const hourOfWork = `
	cd project
	for save in 1 2 3 4 5 6; do
		f=src/$((($1 * 7 + save) % 40)).txt
		{ cat $f; echo "hour $1, save $save"; } > $f.swp
		mv $f.swp $f
	done
	git add -A
	git -c user.name=n -c user.email=n@example.com commit -qm "hour $1"
	test $(($1 % 4)) != 3 || git gc -q
	git fsck --no-progress
	git grep -q "hour $1"
	cd ..
	for photo in $(ls photos | shuf -n 20); do head -c 20000 photos/$photo > thumbnails/$photo; done
	for page in $(shuf -i 0-999 -n 10); do dd if=/dev/urandom of=catalogue bs=4096 seek=$page count=1 conv=notrunc,fsync status=none; done
`

func TestADayOnASmallDisk(t *testing.T) {
	if f, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0); err != nil || f.Close() != nil || os.Getuid() != 0 {
		t.Skip("a mount on a disk of its own needs FUSE and root")
	}
	const photoSize = 2_500_000
	disk := int64(*dayDisk) * 1e6
	w := proctest.NewIsolated(t)
	a, c := w.Circle("a", "b")[0], w.Node("small")
	sums, photos := map[string]string{}, 0
	noise := func(seed int, size int64) io.Reader {
		return io.LimitReader(rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}), size)
	}
	expect := func(path string, content io.Reader, use func(io.Reader)) {
		sum := sha256.New()
		use(io.TeeReader(content, sum))
		sums[path] = fmt.Sprintf("%x", sum.Sum(nil))
	}
	put := func(path string, content io.Reader) {
		expect(path, content, func(r io.Reader) {
			_, err := a.API.Change(api.Wait{}).Put(t.Context(), path, r)
			must(t, err)
		})
	}
	photo := func() (string, io.Reader) {
		photos++
		return fmt.Sprint("photos/", photos), noise(photos, photoSize)
	}
	for range 17 * disk / 2 / photoSize {
		put(photo())
	}
	put("film", noise(0, 3*disk/2))
	a.Put("catalogue", proctest.Random(4*megabyte))

	dir := w.Path("mount")
	c.LimitDisk(int(disk))
	c.Join(a)
	c.Up("--mount", dir, "--cache-size", fmt.Sprint(disk/2))
	c.Run("sync")
	in := func(script string, args ...string) string {
		return c.Exec(append([]string{"sh", "-ec", `cd "$0"; ` + script, dir}, args...)...)
	}
	view := func(path string) {
		if got := in(`sha256sum "$1"`, path); !strings.HasPrefix(got, sums[path]) {
			t.Fatalf("%s has other bytes", path)
		}
	}
	in(`mkdir -p thumbnails project/src; cd project; git init -q; for i in $(seq 0 39); do seq $i 5000 > src/$i.txt; done`)
	c.Run("pin", "project")
	began, most := time.Now(), int64(0)
	for hour := range 8 {
		in(hourOfWork, fmt.Sprint(hour))
		for range disk / 4 / photoSize {
			view(fmt.Sprint("photos/", 1+rand.IntN(photos)))
			most = max(most, c.Status().Stored)
		}
		for range disk / 10 / photoSize {
			put(photo())
			path, content := photo()
			expect(path, content, func(r io.Reader) {
				data, _ := io.ReadAll(r)
				in(`cp "$1" "$2"`, w.WriteFile("card", string(data)), path)
			})
		}
		if hour == 3 { // The film is larger than the disk.
			view("film")
			if said := in(`! { printf credits | tee -a film > /dev/null; } 2>&1`); !strings.Contains(said, "No space left") {
				t.Fatalf("an edit of it gave %q", said)
			}
		}
		c.Run("sync")
	}
	view("film")
	c.Await("is safe, and has room", func(s api.Status) bool { return s.Safe && !s.DiskFull })
	s := c.Status()
	t.Logf("the day took %v; %d files, %d absent; %d MB stored, %d at most; %d MB received", time.Since(began), s.Files, s.Absent, s.Stored/1e6, most/1e6, s.BytesReceived/1e6)
	sums["catalogue"], _, _ = strings.Cut(in("sha256sum catalogue"), " ")
	c.Stop()
	for path, want := range sums {
		if got := fmt.Sprintf("%x", sha256.Sum256([]byte(a.Cat(path)))); got != want {
			t.Errorf("%s has other bytes on a", path)
		}
	}
	a.Run("get", "project", w.Path("project"))
	shell(t, "git", "-C", w.Path("project"), "fsck")
	if !bytes.Contains(w.ReadFile("project/src/10.txt"), []byte("hour 7")) {
		t.Error("the last hour's work is missing on a")
	}
}
