package outside

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"lockbox/test/trace"
)

// In the event "rules", some devices each edit one ignored file while all meddle with the
// rules that covered it when it was made.
const (
	secretsDir = canary + "-secrets"
	secretStem = "confidential" // is in the names of those files, and no others
)

func (r *run) secretsDir() string { return fmt.Sprint(secretsDir, r.round) }

// mayIgnore picks every other device, so that some have no ignored files.
func (r *run) mayIgnore(m *machine) bool { return slices.Index(r.all, m)%2 == 0 }

func (r *run) makeSecrets() {
	dir := r.secretsDir() + "/project/"
	r.members[0].Put(dir+ignoreFile, "*.env\n")
	r.world.Settle(nodes(r.members)...)
	for _, m := range r.members {
		if !r.mayIgnore(m) {
			continue
		}
		c := r.newClient(m, 10)
		content, name := c.token(), fmt.Sprintf("%s-%s-r%d.env", secretStem, m.Name, r.round)
		m.Save(dir+name, content)
		c.noteBlind(&r.trace.Secrets, answer{outcome: trace.OK}, trace.Change{New: trace.Item{Path: name, Sum: sum([]byte(content))}})
	}
}

func (r *run) meddle() {
	for _, m := range r.members {
		r.load.repeat(2*r.Step, r.newClient(m, 11).meddle)
		if r.mayIgnore(m) && m.mount != "" {
			r.load.repeat(r.Step/2, r.newClient(m, 12).editSecret)
		}
	}
}

// meddle rewrites, spoils or deletes the rules, or moves their directory. A device that has
// no secret may also delete the directory.
func (c *client) meddle() {
	var dirs []struct{ Path string }
	if !c.m.get(&dirs, "list/"+c.r.secretsDir()) || len(dirs) == 0 {
		return
	}
	dir := pick(c.rng, dirs).Path
	switch dice := c.rng.IntN(10); {
	case dice < 6:
		rules := pick(c.rng, []string{"", "!*.env\n", "*.env\n", "*.log\n", "\x00"}) + "# " + c.token() + "\n"
		c.m.request(http.MethodPut, "files/"+dir+"/"+ignoreFile, "wait=saved", "", []byte(rules))
	case dice < 8:
		c.m.request(http.MethodDelete, "files/"+dir+"/"+ignoreFile, "wait=saved", "", nil)
	case dice == 8:
		c.m.request(http.MethodPost, "move/"+dir, "wait=saved&to="+c.r.secretsDir()+"/"+c.token(), "", nil)
	case !c.r.mayIgnore(c.m):
		c.m.request(http.MethodDelete, "files/"+dir, "wait=saved&recursive=true", "", nil)
	}
}

// editSecret saves the device's ignored file in one of the ways that editors do.
func (c *client) editSecret() {
	content, name := []byte(c.token()), fmt.Sprintf("%s-%s-r%d.env", secretStem, c.m.Name, c.r.round)
	script := `f=("$1"/*/"$2"); cd "${f%/*}"; stat "$2" >/dev/null; ` + pick(c.rng, []string{
		`dd of="$2" conv=nocreat status=none`,
		`mv "$2" "$2~"; cat >"$2"; sync "$2"; rm "$2~"`,
	}) + `; sync "$2" .`
	c.start = c.r.now()
	c.noteBlind(&c.r.trace.Secrets, c.m.shell(content, script, c.r.secretsDir(), name), trace.Change{New: trace.Item{Path: name, Sum: sum(content)}})
}

// foreignSecrets returns the paths of other devices' secrets that a member has, or has in its history.
func (r *run) foreignSecrets(m *machine) (paths []string) {
	var found struct{ Entries []struct{ Path string } }
	if len(r.trace.Secrets) > 0 && !m.get(&found, "search?q="+secretStem) {
		r.t.Fatalf("%s cannot search", m.Name)
	}
	for _, e := range found.Entries {
		if !strings.Contains(e.Path, secretStem+"-"+m.Name+"-") {
			paths = append(paths, e.Path)
		}
	}
	return paths
}
