package outside

import (
	"net/http"

	"lockbox/test/trace"
)

const (
	ignoreFile = ".lockboxignore"
	// ignoredPrefix begins the names in ownDir that ignoreFile matches.
	ignoredPrefix = canary + "-ignored"
)

// ruled reports whether the folder has rules from the start. Some runs have none, since a
// device takes new files while it refills only then.
func (r *run) ruled() bool { return r.Seed%4 != 3 }

// saveIgnored makes a file that has to stay on its device.
func (c *client) saveIgnored() {
	if c.m.outdated.Load() {
		return
	}
	c.start = c.r.now()
	token, via := c.token(), c.via()
	path, content := ownDir+"/"+ignoredPrefix+token, []byte(token)
	var a answer
	switch via {
	case "cli":
		a = c.m.command(content, "put", "-", path, "--wait", "saved")
	case "mount":
		a = c.m.shell(content, `cat >"$1"; sync "$1" "${1%/*}"`, path)
	default:
		a = c.m.request(http.MethodPut, "files/"+path, waiting("saved"), "", content)
	}
	if a.outcome == trace.OK {
		a.outcome = trace.Saved
	}
	note(c.r, &c.r.trace.Ignored, trace.Change{Call: c.call(via, a), New: trace.Item{Path: path, Sum: sum(content)}})
}
