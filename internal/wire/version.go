package wire

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
)

const (
	// Version identifies the protocols between coordinators, pool hosts and gateways, the data plane's included.
	// Processes of different versions refuse each other.
	Version = 9

	versionHeader = "Hopcopy-Wire-Version"
	// headerlessVersion is that of release c4617ce, which sends no versionHeader.
	headerlessVersion = "5"
)

// SetVersionHeader states Version in the header of a request or response.
func SetVersionHeader(header http.Header) { header.Set(versionHeader, strconv.Itoa(Version)) }

// CheckVersionHeader returns an error that names both roles and their versions, unless header states Version.
func CheckVersionHeader(header http.Header, peerRole, ownRole string) error {
	peerVersion, _ := strconv.Atoi(cmp.Or(header.Get(versionHeader), headerlessVersion))
	if peerVersion != Version {
		return fmt.Errorf("the %s has wire version %d, but the %s has version %d; install the same release on both",
			peerRole, peerVersion, ownRole, Version)
	}
	return nil
}
