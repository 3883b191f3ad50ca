package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
)

// ignoredRoot is the directory that livedIn's rules cover.
const ignoredRoot = "node_modules"

var usualRules = strings.Join([]string{
	ignoredRoot + "/", "target/", "build/", "dist/", ".venv/", "__pycache__/", "/out", "**/cache/**",
	"*.o", "*.pyc", "*.class", "*.log", "!keep.log", "*.tmp", ".env", ".env.*", "coverage-*.xml",
}, "\n")

// livedIn is everyCommand on a folder as people have it: with ignore rules, a tenth as many
// ignored files, a hub, and a third device that has a cache for a tenth of the bytes.
func livedIn(s *session, files int) error {
	t := s.smallTree("folder", files)
	o, err := s.startLoopbackOrg()
	if err != nil {
		return err
	}
	founder, err := s.found(loopback, "--enrol", o.enrolment)
	c := circle{founder}
	for _, flags := range [][]string{nil, {"--cache-size", fmt.Sprint(t.bytes() / 10)}} {
		var d *device
		if err == nil {
			d, err = founder.admit(loopback)
		}
		if err != nil {
			return err
		}
		c, err = append(c, d), d.up(flags...)
	}
	rules := file{".lockboxignore", int64(len(usualRules)), func() io.Reader { return strings.NewReader(usualRules) }}
	v := &survey{s: s, err: err, others: tree{rules}}
	v.do(c.settle)
	v.do(func() error { return founder.save(rules, "all") })
	for _, d := range c[:2] {
		v.do(func() error { return d.load(s.smallTree(ignoredRoot, files/10), "saved") })
	}
	return v.all(c, t)
}

// cache times what differs on a device that has few of the files.
func (v *survey) cache(d *device, t tree) {
	for _, args := range [][]string{{"status"}, {"sync"}, {"ls", "-R"}, {"verify"}} {
		v.command("cache: "+strings.Join(args, " "), 3, d, args...)
	}
	next := 0
	v.time("cache: API, get one file", 50, func() error { next += 97; return d.has(t[next%len(t)]) })
	dir := path.Dir(t[len(t)/2].path)
	v.command("cache: pin, one directory", 1, d, "pin", dir)
	v.command("cache: unpin", 1, d, "unpin", dir)
	v.command("cache: pin, the whole tree", 1, d, "pin", t.root())
	v.command("cache: status, all pinned", 3, d, "status")
	v.pages(d, "cache: page")
	v.command("cache: unpin, the whole tree", 1, d, "unpin", t.root())
}

// pages times those of `lockbox ui` that any folder has.
func (v *survey) pages(d *device, name string) {
	var served struct{ URL string }
	cmd := d.command("ui", "--json")
	v.do(func() error {
		out, err := cmd.StdoutPipe()
		return inOrder(func() error { return err }, func() error { return v.s.launch(cmd) }, func() error { return json.NewDecoder(out).Decode(&served) })
	})
	if cmd.Process != nil {
		defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }() // It may have ended already.
	}
	for _, page := range []string{"", "files", "conflicts", "deleted", "log"} {
		v.time(name+" /"+page, 3, func() error {
			resp, err := http.Get(served.URL + page) //nolint:noctx // Each page gives up by itself.
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			body, err := io.ReadAll(resp.Body)
			if err == nil && resp.StatusCode != http.StatusOK {
				err = fmt.Errorf("/%s: %s: %s", page, resp.Status, tail(body))
			}
			return err
		})
	}
}
