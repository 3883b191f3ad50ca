package web

import (
	"context"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"lockbox/internal/front/api"
	"lockbox/test/bubble"
	"lockbox/test/proctest"
)

// choose picks files for the page's file field.
func (b *browser) choose(files ...string) {
	b.t.Helper()
	b.do(chromedp.SetUploadFiles(chromedp.CSS(`input[type=file]`), files))
}

func TestUIUploadsOverNothingUnseen(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	large := proctest.Random(3 << 20)
	laptop.Save("d/sub/x", "x")
	url := serve(t, laptop, "ui")
	b := browse(t, w, url)
	b.press("Files")
	b.press("d/")
	b.choose(w.WriteFile("up/"+hostile, large), w.WriteFile(`up/a\\b\`, "slanted"), w.WriteFile("up/empty", ""), w.WriteFile(`up/%22%0A%0D%25"é`, "exact"))
	b.press("Upload")
	b.sees("Uploaded to this device", hostile)
	b.inspect("uploaded")
	wantContent(t, laptop, "d/"+hostile, large)
	wantContent(t, laptop, `d/a\\b\`, "slanted")
	wantContent(t, laptop, "d/empty", "")
	wantContent(t, laptop, `d/%22%0A%0D%25"é`, "exact")

	laptop.Save("d/report", "unseen")
	b.choose(w.WriteFile("up/report", large), w.WriteFile("up/sub", "a file"), w.WriteFile("up/after", "new"))
	b.press("Upload")
	b.sees("Uploaded 1 file", "the name is taken", "report, sub")
	b.inspect("taken")
	wantContent(t, laptop, "d/report", "unseen")
	wantContent(t, laptop, "d/after", "new")

	b.press("History of report")
	laptop.Save("d/report", "unseen too")
	b.choose(w.Path("up/report"))
	b.press("Upload a new version")
	b.sees("has changed since the page was drawn")
	wantContent(t, laptop, "d/report", "unseen too")
	b.choose(w.Path("up/report"))
	b.press("Upload a new version")
	b.sees("Uploaded to this device")
	b.inspect("replaced")
	wantContent(t, laptop, "d/report", large)

	// More is sent than sockets hold, so the device has begun to save it.
	refusedAfter := func(name string, meanwhile func(*multipart.Writer)) {
		t.Helper()
		body, feed := io.Pipe()
		form, status := multipart.NewWriter(feed), make(chan int, 1)
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"upload", body)
		check(t, err)
		req.Header = http.Header{"Origin": {"http://" + req.Host}, "Content-Type": {form.FormDataContentType()}}
		go func() {
			defer close(status)
			if resp, err := (&http.Client{Timeout: proctest.Patience}).Do(req); err == nil {
				resp.Body.Close()
				status <- resp.StatusCode
			}
		}()
		file, err := form.CreateFormFile("file", name)
		check(t, err)
		_, err = io.WriteString(file, strings.Repeat(large, 6))
		check(t, err)
		meanwhile(form)
		check(t, feed.Close())
		if got := <-status; got != http.StatusUnprocessableEntity {
			t.Fatalf("the upload of %s gave status %d", name, got)
		}
	}
	refusedAfter("raced", func(form *multipart.Writer) { laptop.Save("raced", "unseen"); check(t, form.Close()) })
	wantContent(t, laptop, "raced", "unseen")
	refusedAfter("half", func(*multipart.Writer) {})
	if _, err := laptop.API.List(t.Context(), "half", false); !api.HasCode(err, api.CodeNotFound) {
		t.Errorf("listing an upload that was cut short gave %v", err)
	}
}

func TestUIRestoresADirectoryToADate(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	laptop.Save("d/edited", "good")
	laptop.Save("d/deleted", "good")
	// The field holds whole seconds, so one must lie between the two states.
	then := time.Now().Truncate(time.Second).Add(time.Second)
	b := browse(t, w, serve(t, laptop, "ui"))
	time.Sleep(time.Until(then))
	laptop.Save("d/edited", "bad")
	laptop.Save("outside", "stays")
	laptop.Run("rm", "d/deleted", "--wait", "saved")
	plan := func(at time.Time) {
		b.eval(`document.getElementById("time").value = "` + at.Format("2006-01-02T15:04:05") + `"`)
		b.press("Show what would change")
	}
	b.press("Files")
	b.press("d/")
	b.press("Restore to a date")
	plan(then.Add(24 * time.Hour))
	b.sees("is in the future")
	plan(then.Add(-time.Hour))
	b.sees("does not have this directory at that time")
	plan(then)
	b.sees("2 changes", "d/edited", "d/deleted")
	laptop.Save("d/"+hostile, "unseen")
	b.press("Restore it")
	b.sees("has changed since the page was drawn", "3 changes, with 1 deletion")
	b.inspect("rewind")
	wantContent(t, laptop, "d/edited", "bad")
	laptop.Save("d/edited", "new work")
	b.press("Restore it")
	b.sees("has changed since the page was drawn")
	wantContent(t, laptop, "d/edited", "new work")
	b.press("Restore it")
	b.until(rowNames, "[deleted,edited]")
	wantContent(t, laptop, "d/edited", "good")
	wantContent(t, laptop, "outside", "stays")
	laptop.Save("d/later", "saved since")
	b.press("What was deleted from here")
	b.press("Bring back what was deleted last")
	wantContent(t, laptop, "d/"+hostile, "unseen")

	b.press("Files")
	b.press("Restore to a date")
	plan(then)
	b.press("Restore it")
	b.until(rowNames, "[d/]")
	laptop.Run("rm", "-r", "d", "--wait", "saved")
	b.press("d/")
	b.sees("That is not in the folder any more", "“Deleted”")
	b.inspect("gone")
}

func TestUISaysWhetherADirectoryIsHere(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	homes := w.Circle("desktop", "server")
	for _, name := range []string{"away/deep/film", "mixed/film"} {
		homes[0].Put(name, proctest.Random(2<<20))
	}
	laptop := w.Node("laptop")
	laptop.Join(homes[0])
	laptop.Up("--cache-size", "1MB")
	laptop.Put("mixed/note", "small")
	laptop.Put("notes/note", "small")
	laptop.Await("lacks both films", func(s api.Status) bool { return s.Safe && s.Absent == 2 })
	b := browse(t, w, serve(t, laptop, "ui")+"files")
	b.sees("away/\nnot on this device", "mixed/\npartly on this device", "notes/\non this device")
	b.inspect("presence")
}

func FuzzAnUploadKeepsItsName(f *testing.F) {
	f.Add("a\\\\b\r\n\"; filename=\"c\\")
	f.Fuzz(func(t *testing.T, name string) {
		part := multipart.Part{Header: map[string][]string{"Content-Disposition": {`form-data; name="escaped-file"; filename="` + url.PathEscape(name) + `"`}}}
		if got := nameOf(&part); got != name {
			t.Errorf("%q became %q", name, got)
		}
	})
}

func TestAFormsTimeCountsFromItsLastByte(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/upload", strings.NewReader("slow"))
		_, err := new(forms).submit(r, func(r *http.Request) (string, error) {
			for range "slow" {
				time.Sleep(actWait / 2)
				if _, err := r.Body.Read(make([]byte, 1)); err != nil || r.Context().Err() != nil {
					t.Error("the upload was ended while it still came")
				}
			}
			time.Sleep(2 * actWait)
			return "", r.Context().Err()
		})
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("an action that hung ended with %v", err)
		}
	})
}

func TestLeavingThePageDuringAnUploadAsksFirst(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	b := browse(t, w, serve(t, laptop, "ui")+"files")
	content := proctest.Random(3 << 20)
	b.choose(w.WriteFile("up/report", content))
	b.reach("Upload")
	b.eval(`addEventListener("beforeunload", () => setTimeout(() => document.querySelector('nav a[href="./"]').click(), 500), {once: true}) ?? ""`)
	dialogs := chromedp.Events(b.ctx, cdppage.JavascriptDialogOpening)
	laptop.Pause()
	b.do(chromedp.KeyEvent(kb.Enter))
	for _, err := range dialogs {
		check(t, err)
		break
	}
	_, err := chromedp.Call(b.ctx, cdppage.HandleJavaScriptDialog, cdppage.HandleJavaScriptDialogParams{Accept: false})
	check(t, err)
	laptop.Resume()
	b.sees("Uploaded to this device")
	wantContent(t, laptop, "report", content)
}
