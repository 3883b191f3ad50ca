// Command lockbox runs a device, a hub or an admin's tools.
package main

import (
	"os"

	"lockbox/internal/base/wipe"
	"lockbox/internal/front/cli"
)

func main() {
	wipe.FinishExit()
	cli.ForbidCoreDumps()
	os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
