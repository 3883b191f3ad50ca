package wipe

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"unsafe"

	"golang.org/x/sys/windows"

	"lockbox/internal/base/must"
)

var secret = bytes.Repeat([]byte("secret"), 1000)

func TestAChildsHeapIsZeroed(t *testing.T) {
	const childVar = "LOCKBOX_TEST_CHILD"
	if os.Getenv(childVar) != "" {
		fmt.Println(uintptr(unsafe.Pointer(&secret[0])))
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	child := exec.Command(os.Args[0], "-test.run", t.Name(), "-test.timeout", "2m")
	child.Env = append(os.Environ(), childVar+"=1")
	in, out := must.Get(child.StdinPipe()), must.Get(child.StdoutPipe())
	defer in.Close()
	must.Get(0, child.Start())
	defer func() { _, _ = child.Process.Kill(), child.Wait() }()
	var address uintptr
	must.Get(fmt.Fscan(out, &address))
	process := must.Get(windows.OpenProcess(windows.PROCESS_VM_READ, false, uint32(child.Process.Pid)))
	defer windows.Close(process)
	holds := func(want []byte) {
		t.Helper()
		got := bytes.Repeat([]byte{1}, len(want))
		if err := windows.ReadProcessMemory(process, address, &got[0], uintptr(len(got)), nil); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("the child holds %.20q: %v", got, err)
		}
	}
	holds(secret)
	if err := Zero(child.Process.Pid); err != nil {
		t.Error(err)
	}
	holds(make([]byte, len(secret)))
}
