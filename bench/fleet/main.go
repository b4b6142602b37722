// Command fleet samples a machine during a job on many machines, and summarizes where that job's time went.
// See README.md.
package main

import (
	"fmt"
	"os"
)

func main() {
	var err error
	switch arguments := os.Args[1:]; {
	case len(arguments) == 1 && arguments[0] == "sample":
		err = writeSamples(os.Stdout)
	case len(arguments) >= 2 && arguments[0] == "summarize":
		err = summarizeRun(os.Stdout, arguments[1:])
	default:
		fmt.Fprintln(os.Stderr, "usage: fleet sample | fleet summarize MACHINE_ARCHIVE...")
		os.Exit(2)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
