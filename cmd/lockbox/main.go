// Lockbox keeps one person's folder encrypted on every machine they own.
package main

import (
	"os"

	"lockbox/internal/cli"
)

func main() {
	cli.ForbidCoreDumps()
	os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
