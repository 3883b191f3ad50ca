package mount_test

import (
	"fmt"
	"testing"
)

func TestOnlyACopierIsAdvisedToMakeTheLargestWrites(t *testing.T) {
	a, _ := pair(t, "dd")
	for name, script := range map[string]string{"copied": `exec cp /dev/stdin copied`, "logged": `exec dd bs=4 of=logged`} {
		fmt.Fprint(a.start(script).in, "part")
		a.eventually(name, "part")
	}
	a.expectOutput(`stat -c '%s %o' copied; test "$(stat -c %o logged)" -lt 262144`, "4 1048576\n")
}
