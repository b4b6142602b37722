package driver

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// ChooseAddresses returns free loopback addresses below the ephemeral port range.
func ChooseAddresses(count int) (addresses []string) {
	for len(addresses) < count {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", 10000+rand.N(22000))); err == nil {
			defer listener.Close()
			addresses = append(addresses, listener.Addr().String())
		}
	}
	return addresses
}
