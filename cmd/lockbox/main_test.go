package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestTheProgramLinksNoTestHarness(t *testing.T) {
	for _, system := range []string{"linux", "darwin", "windows"} {
		list := exec.CommandContext(t.Context(), "go", "list", "-deps", ".")
		list.Env = append(os.Environ(), "GOOS="+system)
		out, err := list.Output()
		if err != nil || !strings.Contains(string(out), "lockbox/internal/front/demo\n") {
			t.Fatalf("list the imports for %s: %v\n%s", system, err, out)
		}
		for path := range strings.FieldsSeq(string(out)) {
			if strings.HasPrefix(path, "lockbox/test/") || strings.HasPrefix(path+"/", "testing/") || path == "net/http/httptest" {
				t.Errorf("lockbox for %s links %s", system, path)
			}
		}
	}
}
