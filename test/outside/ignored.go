package outside

import (
	"net/http"
	"slices"

	"lockbox/test/trace"
)

const (
	ignoreFile = ".lockboxignore"
	// ignoredPrefix begins the names in ownDir that ignoreFile matches.
	ignoredPrefix = canary + "-ignored"
)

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

// unignoreAfterLoss does what the manual asks of a device that could not read the rules for a
// while, and so ignored every new file. Only one that lost content in this round may need it.
func (r *run) unignoreAfterLoss() {
	for _, m := range r.members {
		if slices.ContainsFunc(r.trace.Losses, func(l trace.Loss) bool { return l.Round == r.round && l.Node == m.Name }) {
			m.Try(nil, "unignore", ownDir, "--wait", "saved") // If it fails, the judge finds files missing.
		}
	}
}
