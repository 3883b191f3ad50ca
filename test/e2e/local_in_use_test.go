//go:build linux

package e2e

import (
	"bufio"
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

func TestAFirstPutOfAUnitKeepsTheFoldersRules(t *testing.T) {
	w, a, b := pair(t)
	for _, size := range []int{2, 300} {
		p := fmt.Sprint("p", size)
		a.Put(p+"/.lockboxignore", "*.key")
		a.Put(p+"/sub/.lockboxignore", "*.pem")
		onDisk(t, w, fmt.Sprintf(`mkdir %s; cd %[1]s; touch .lockboxunit $(seq %d)`, p, size))
		a.Run("put", w.Path(p), p, patient)
		w.Settle(a, b)
		if got := b.Cat(p+"/.lockboxignore") + b.Cat(p+"/sub/.lockboxignore") + b.Cat(p+"/1"); got != "*.key*.pem" {
			t.Errorf("with %d files the rules are %q", size, got)
		}
	}
}

func TestGetLeavesADatabaseThatIsOpen(t *testing.T) {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("sqlite3 is not installed")
	}
	w, a, _ := pair(t)
	onDisk(t, w, `mkdir -p p/x.app; for db in p/db p/x.app/db; do sqlite3 $db 'pragma journal_mode=wal; create table t(x)'; done`)
	a.Run("put", w.Path("p"), "p", patient)
	for _, db := range []string{"p/db", "p/x.app/db"} {
		program := exec.CommandContext(t.Context(), "sqlite3", w.Path(db))
		in, err := program.StdinPipe()
		must(t, err)
		out, err := program.StdoutPipe()
		must(t, err)
		must(t, program.Start())
		fmt.Fprintln(in, "select * from t;\n.system echo open")
		_, err = bufio.NewReader(out).ReadString('\n')
		must(t, err)
		if r := a.Try(nil, "get", "p", w.Path("p")); r.Status == 0 || !strings.Contains(r.Stderr, "has this database open") {
			t.Errorf("%s is not refused: %+v", db, r)
		}
		fmt.Fprintln(in, "insert into t values(1);")
		must(t, in.Close())
		must(t, program.Wait())
		onDisk(t, w, `test "$(sqlite3 `+db+` 'select * from t')" = 1`)
	}
	a.Run("get", "p", w.Path("p"))
}
