// Command lockbox runs a device, a hub or an admin's tools.
package main

import (
	"os"

	"lockbox/internal/front/cli"
)

func main() {
	cli.ForbidCoreDumps()
	os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
