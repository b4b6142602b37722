package wire

import (
	"fmt"
	"net/http"
	"strconv"
)

const (
	// Version identifies the protocols between clients, coordinators, pool hosts and gateways, the data plane's included.
	// Processes of different versions refuse each other.
	Version = 11

	versionHeader = "Hopcopy-Wire-Version"
)

// SetVersionHeader states Version in the header of a request or response.
func SetVersionHeader(header http.Header) { header.Set(versionHeader, strconv.Itoa(Version)) }

// CheckVersionHeader returns an error that names both roles and their versions, unless header states Version.
func CheckVersionHeader(header http.Header, peerRole, ownRole string) error {
	peerVersion := header.Get(versionHeader)
	if peerVersion == strconv.Itoa(Version) {
		return nil
	}
	statement := "has wire version " + peerVersion
	if peerVersion == "" {
		statement = "states no wire version"
	}
	return fmt.Errorf("the %s %s, but the %s has version %d; install the same release on both",
		peerRole, statement, ownRole, Version)
}

// MissingWorkStoreHeader marks the error of a coordinator that cannot lead because it does not find its work store.
const MissingWorkStoreHeader = "Hopcopy-Missing-Work-Store"
