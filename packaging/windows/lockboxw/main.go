// Lockboxw starts the lockbox.exe that is beside it, with its own arguments and no console.
// The Start menu and a login use it. It is linked with -H windowsgui.
package main

import (
	"log"
	"os"
	"os/exec"
	"path/filepath"

	"lockbox/internal/base/proc"
)

func main() {
	self, err := os.Executable()
	if err == nil {
		cmd := exec.Command(filepath.Join(filepath.Dir(self), "lockbox.exe"), os.Args[1:]...)
		cmd.SysProcAttr = proc.Detached()
		err = cmd.Start()
	}
	if err != nil {
		log.Fatal(err)
	}
}
