package ignoring

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// archive makes a tar stream of names and contents. A content of "=NAME" makes a hard link.
func archive(t *testing.T, files ...string) []byte {
	var stream bytes.Buffer
	w := tar.NewWriter(&stream)
	for ; len(files) > 0; files = files[2:] {
		h, text := &tar.Header{Name: files[0], Mode: 0o644, Format: tar.FormatGNU}, files[1]
		if target, ok := strings.CutPrefix(text, "="); ok && len(text) < 100 {
			h.Typeflag, h.Linkname, text = tar.TypeLink, target, ""
		}
		h.Size = int64(len(text))
		must(t, w.WriteHeader(h))
		_, err := io.WriteString(w, text)
		must(t, err)
	}
	must(t, w.Close())
	return stream.Bytes()
}

func putStream(t *testing.T, n *node, top string, stream []byte) int {
	client := api.NewClient(n.Home)
	defer client.Close()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://lockbox/v1/tree/"+top, bytes.NewReader(stream))
	must(t, err)
	resp, err := client.RoundTrip(req)
	must(t, err)
	_, err = io.Copy(io.Discard, resp.Body)
	must(t, errors.Join(err, resp.Body.Close()))
	return resp.StatusCode
}

func TestStreamObeysRulesThatComeAfterItsFiles(t *testing.T) {
	w, a, b := pair(t, "")
	secret, film := proctest.Random(5<<20), proctest.Random(2<<20)
	stream := archive(t,
		"a.env", "secret", "mods/large", secret, "mods/.lockboxignore", "!*\n", "film", film, "again", "=film", "not-utf8-\xff.env", "1",
		"sub/.gitignore", "*.o\n", "sub/x.o", "object", "sub/x.c", "code", "sub/.lockboxignore", "=sub/.gitignore",
		".lockboxignore", "*.env\nmods/\n")

	before := a.Status().BytesSent
	if status := putStream(t, a, "p", stream[:len(stream)-2048]); status != http.StatusBadRequest {
		t.Fatalf("a stream that is cut off before its rules gave %d", status)
	}
	lists(t, a)
	for range 2 {
		if status := putStream(t, a, "p", stream); status != http.StatusOK {
			t.Fatalf("the stream gave %d", status)
		}
		w.Settle(a, b)
	}
	lists(t, b, "p", "p/again", "p/film", "p/sub", "p/sub/.gitignore", "p/sub/x.c")
	if s := a.Status(); s.BytesSent-before >= int64(len(secret)) || s.Ignored != 5 {
		t.Errorf("%d bytes were sent, and %d files are ignored", s.BytesSent-before, s.Ignored)
	}
	if a.Cat("p/mods/large") != secret || b.Cat("p/again") != film || a.Cat("p/not-utf8-\xff.env")+a.Cat("p/sub/x.o") != "1object" {
		t.Error("a file has changed")
	}
}

func TestStreamOfSmallFilesTakesRoomOnce(t *testing.T) {
	const count, size = 800, 50 << 10
	w, a, b := pair(t, "")
	var files []string
	for i := range count {
		files = append(files, fmt.Sprint("f", i), proctest.Random(size))
	}
	secret := proctest.Random(size)
	if status := putStream(t, a, "p", archive(t, append(files, "late.env", secret, ".lockboxignore", "*.env\n")...)); status != http.StatusOK {
		t.Fatalf("the stream gave %d", status)
	}
	if s := a.Status(); s.Stored > count*size*3/2 || s.Ignored != 1 {
		t.Errorf("%d bytes are stored for %d, and %d files are ignored", s.Stored, count*size, s.Ignored)
	}
	w.Settle(a, b)
	if last := len(files) - 2; a.Cat("p/late.env") != secret || b.Cat("p/"+files[last]) != files[last+1] || b.Cat("p/f0") != files[1] {
		t.Error("a file has changed")
	}
}
