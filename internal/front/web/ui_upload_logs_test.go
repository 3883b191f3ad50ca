package web

import (
	"bytes"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

func TestUploadedLogChangesOnlyTheDatabaseThatCameWithIt(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip(err)
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	work := exec.Command("sqlite3", "db", "pragma journal_mode=wal; create table t(x); pragma wal_checkpoint(truncate); insert into t values('logged')",
		".system mkdir old && cp db db-wal old", "insert into t values('later')")
	work.Dir = t.TempDir()
	check(work.Run())
	read := func(name string) []byte {
		data, err := os.ReadFile(filepath.Join(work.Dir, name))
		check(err)
		return data
	}
	laptop := proctest.New(t).Circle("laptop")[0]
	upload := func(names []string) []string {
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		for _, name := range names {
			part, err := form.CreateFormFile("file", name)
			check(err)
			_, err = part.Write(read("old/" + name))
			check(err)
		}
		check(form.Close())
		r := httptest.NewRequest(http.MethodPost, "/", &body)
		r.Header.Set("Content-Type", form.FormDataContentType())
		_, taken, _, err := ui{client: laptop.API}.addUploads(r, "")
		check(err)
		return taken
	}
	for _, names := range [][]string{{"db", "db-wal"}, {"db-wal", "db"}} {
		if taken := upload(names); taken != nil || !strings.Contains(laptop.Cat("db"), "logged") {
			t.Errorf("%q are not folded under a free name, and %q are refused", names, taken)
		}
		laptop.Run("rm", "--wait", "saved", "db")
		laptop.Save("db", string(read("db")))
		if taken := upload(names); len(taken) != 2 || laptop.Cat("db") != string(read("db")) {
			t.Errorf("of %q only %q are refused, or the database has changed", names, taken)
		}
		laptop.Run("rm", "--wait", "saved", "db")
	}
}
