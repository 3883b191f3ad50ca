package outside

import (
	"bytes"
	"net/http"
	"strings"

	"lockbox/test/trace"
)

// written picks any path that was written, or as often a recent one.
func (c *client) written() trace.Item {
	c.r.mu.Lock()
	defer c.r.mu.Unlock()
	return pick(c.rng, pick(c.rng, [][]trace.Item{c.r.paths, c.r.paths[max(0, len(c.r.paths)-20):]}))
}

// read asks for one file, which is often a shared one.
func (c *client) read() {
	path := c.written().Path
	via := "api"
	if c.rng.IntN(3) == 0 {
		via = c.via()
	}
	if c.rng.IntN(4) == 0 {
		path = sharedPath(c.rng.IntN(sharedFiles))
	}
	if path == draft {
		via = "api"
	}
	for i := range sharedFiles {
		if via == "mount" && path == sharedPath(i) {
			c.m.editing[i].Lock()
			defer c.m.editing[i].Unlock()
		}
	}
	c.fetch(via, path)
}

func (c *client) fetch(via, path string) (a answer) {
	c.start = c.r.now()
	switch via {
	case "cli":
		a = c.m.command(nil, "cat", path)
	case "mount":
		a = c.m.shell(nil, `exec cat "$1"`, path)
	default:
		a = c.m.request(http.MethodGet, "files/"+path, "", "", nil)
	}
	read := trace.Read{Call: c.call(via, a), Item: trace.Item{Path: path}}
	if a.outcome == trace.OK {
		read.Sum = sum(a.body)
	}
	note(c.r, &c.r.trace.Reads, read)
	return a
}

// list lists ownDir, and records for a sample of names whether they were there.
func (c *client) list() {
	const sample = 8
	var a answer
	via, ending := c.via(), `"`
	c.start = c.r.now()
	switch via {
	case "cli":
		a = c.m.command(nil, "ls", "--json", ownDir)
	case "mount":
		a, ending = c.m.shell(nil, `exec ls -f "$1"`, ownDir), "\n"
	default:
		a = c.m.request(http.MethodGet, "list/"+ownDir, "", "", nil)
	}
	call := c.call(via, a)
	for range sample {
		item := c.written()
		name, own := strings.CutPrefix(item.Path, ownDir+"/")
		if !own || strings.HasSuffix(name, nested) {
			continue
		}
		read := trace.Read{Call: call, Item: trace.Item{Path: item.Path}, Listed: true}
		if a.outcome == trace.OK && bytes.Contains(a.body, []byte(name+ending)) {
			read.Item = item
		} else if a.outcome == trace.OK {
			read.Outcome = trace.Missing
		}
		note(c.r, &c.r.trace.Reads, read)
	}
}
