// Command hopcopy copies object-store datasets between cloud regions through relay gateways, under a cost cap.
package main

import (
	"os"

	"github.com/hopcopy/hopcopy/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdout, os.Stderr))
}
