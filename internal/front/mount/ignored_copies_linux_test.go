package mount_test

import (
	"os"
	"testing"
)

// The temporary file stays open, so that no slow step can end its wait.
func TestATemporaryFileThatIsCopiedToAnIgnoredNameIsNotSent(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir docs; echo 1 > docs/other; echo 'private.*' > .lockboxignore`)
	sync(a, b)
	temp, err := os.OpenFile(a.path("docs/lu123.tmp"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	must(t, err)
	_, err = temp.WriteString("secret")
	must(t, err)
	must(t, temp.Sync())
	a.write("docs/private.odt", "secret")
	must(t, os.Remove(temp.Name()))
	must(t, temp.Close())
	sync(a, b)
	b.expectNoTrace("docs/lu123.tmp", "docs/private.odt")
}
