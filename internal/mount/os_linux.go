package mount

import (
	"bytes"
	"fmt"
	"os/exec"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	installHint = "install fuse3, and check that this user may open /dev/fuse"

	// With these, O_TRUNC arrives with the open that it belongs to, and the
	// kernel stops asking about security attributes before every write.
	capabilities = fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2
)

// detach unmounts dir even if it is in use.
func detach(dir string) error {
	if out, err := exec.Command("fusermount3", "-u", "-z", "--", dir).CombinedOutput(); err != nil {
		return fmt.Errorf("fusermount3: %w: %s", err, bytes.TrimSpace(out))
	}
	return nil
}
