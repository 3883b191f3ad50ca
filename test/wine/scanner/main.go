// Scanner opens all of a tree's files as a virus scanner or a backup program may: for
// reading, for a moment, again and again. It ends with its standard input.
package main

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const moment = 100 * time.Millisecond

func main() {
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	for fmt.Println(scan(os.Args[1]), "files"); ; scan(os.Args[1]) {
		time.Sleep(moment)
	}
}

func scan(dir string) int {
	var open []*os.File
	_ = filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error { // Files come and go.
		if err == nil && !d.IsDir() {
			if f, err := os.Open(path); err == nil {
				open = append(open, f)
			}
		}
		return nil
	})
	time.Sleep(moment)
	for _, f := range open {
		_ = f.Close()
	}
	return len(open)
}
