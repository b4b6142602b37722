package bucket

import (
	"crypto/x509"
	"fmt"
	"os"
)

// MaxCABundleBytes is about twice a distribution's bundle of all public authorities.
const MaxCABundleBytes = 512 << 10

// errUntrusted is permanent for a server that has never answered.
var errUntrusted = fmt.Errorf("%w: the server's certificate is not trusted; "+
	"name a private authority in the remote's ca_cert or, for S3, in AWS_CA_BUNDLE", ErrConfiguration)

// ReadCABundle returns the store.Transport.CABundle in the file at path.
func ReadCABundle(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read the CA bundle: %w", err)
	}
	if len(content) > MaxCABundleBytes {
		return "", fmt.Errorf("the CA bundle %q has %d bytes, expected at most %d", path, len(content), MaxCABundleBytes)
	}
	return string(content), nil
}

// BuildRootCAs returns the system's authorities and those of bundle. It returns nil, which is the former, for "".
func BuildRootCAs(bundle string) (*x509.CertPool, error) {
	if bundle == "" {
		return nil, nil
	}
	pool, err := x509.SystemCertPool()
	if err != nil {
		pool = x509.NewCertPool()
	}
	if !pool.AppendCertsFromPEM([]byte(bundle)) {
		return nil, fmt.Errorf("%w: the CA bundle has no PEM certificate", ErrConfiguration)
	}
	return pool, nil
}
