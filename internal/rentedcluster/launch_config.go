package rentedcluster

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"text/template"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

const (
	// Command is the hidden subcommand that runs Serve.
	Command = "rented-coordinator"
	// launchTimeout covers a boot, and the upload of the binary at 0.5 Mbit/s.
	launchTimeout = 15 * time.Minute
	// exchangeTimeout bounds one connection attempt or one short exchange with the VM.
	exchangeTimeout = 10 * time.Second
	// identityInterval is the time between the lines with which a VM states its identity.
	identityInterval = 3 * time.Second
)

var (
	//go:embed boot.sh
	bootScriptText string
	bootScript     = template.Must(template.New("boot").Parse(bootScriptText))
)

var errOtherPeer = errors.New("the peer is not the rented VM")

// A launchConfig is all that a coordinator's VM is told. It stays in that VM's memory.
type launchConfig struct {
	Settings    Settings
	Supervision machine.Supervision
	// PendingEvents, ExternalSpend and ExternalEndedJobIDs are as in funding.CoordinatorRental.
	PendingEvents       map[string][][]byte
	ExternalEndedJobIDs []string
	ExternalSpend       map[string]units.Money
	WorkStore           WorkStore
	Name, Address       string
	// ClientID is the first client that is attached.
	ClientID string
	tenure
	PrepaidCost units.Money
	// PayerID is funding.CoordinatorRental.PayerID.
	PayerID      string
	AuthorityPEM []byte
	ProfileFiles map[string][]byte
	Credentials  credentialSet
	// RentalStartTime is funding.CoordinatorRental.StartTime. It is zero for a VM that continues no job by itself.
	RentalStartTime time.Time
	// Predecessor is zero unless the VM is a standby.
	Predecessor predecessor
	// LostName is that of the rental whose jobs an attached command continues on this VM, or empty.
	LostName string
}

func (h *launchConfig) isStandby() bool { return h.Predecessor.Name != "" }

// buildCoordinatorRequest returns the request of a VM in regionName, without its name and its termination time.
func buildCoordinatorRequest(
	driver cloud.Driver, binary *cloud.Binary, authority *pki.Authority, joinToken, regionName string,
) (cloud.Request, error) {
	var script strings.Builder
	err := bootScript.Execute(&script, map[string]any{
		"Port": cloud.CoordinatorPort, "Size": len(binary.Compressed), "SHA256": binary.SHA256, "Command": Command,
		"TimeoutSeconds": launchTimeout.Seconds(), "JoinToken": joinToken,
		"CertificatePEM": string(authority.CertificatePEM()), "PowersOff": driver.DeletesHaltedVMs(),
	})
	provider, region := cloud.SplitRegion(regionName)
	return cloud.Request{Region: region, InstanceType: coordinatorTypes[provider], BootScript: script.String()}, err
}

// computeTokenProof returns the name in the certificate by which a new VM with publicKey proves that it has joinToken.
func computeTokenProof(joinToken string, publicKey ed25519.PublicKey) string {
	mac := hmac.New(sha256.New, []byte(joinToken))
	mac.Write(publicKey)
	return hex.EncodeToString(mac.Sum(nil))
}

// checkCertificate fails unless certificate is that of the VM with joinToken and identity.
func checkCertificate(certificate *x509.Certificate, joinToken string, identity cloud.Identity) error {
	key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	switch {
	case !isEd25519 || !hmac.Equal([]byte(certificate.Subject.CommonName), []byte(computeTokenProof(joinToken, key))):
		return fmt.Errorf("%w: it does not have the join token", errOtherPeer)
	case !identity.Accepts(key):
		return fmt.Errorf("%w: it does not have the key that the VM's console shows", errOtherPeer)
	}
	return nil
}

// sendMessage repeats until the peer has read message and closed the connection, or is another than the VM.
// tlsConfig may be nil.
func sendMessage(ctx context.Context, address string, tlsConfig *tls.Config, message []byte) error {
	isRetried := func(err error) bool { return err != nil && !errors.Is(err, errOtherPeer) }
	return cloud.RetryWhile(ctx, isRetried, func() error {
		socket, err := (&net.Dialer{Timeout: exchangeTimeout}).DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		defer socket.Close()
		defer context.AfterFunc(ctx, func() { socket.Close() })()
		conn := socket
		if tlsConfig != nil {
			conn = tls.Client(socket, tlsConfig)
		}
		if _, err := conn.Write(message); err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, conn)
		return err
	})
}

// sendLaunchConfig gives the booting vm its binary, and then content if it has joinToken and the key on its console.
func sendLaunchConfig(ctx context.Context, credentials *pki.Credentials, joinToken string, binary *cloud.Binary,
	content launchConfig, driver cloud.Driver, vm cloud.VM,
) error {
	deadline := content.Credentials.limitByExpiry(content.TerminationTime)
	ctx, cancel := context.WithTimeout(ctx, min(launchTimeout, time.Until(deadline)))
	defer cancel()
	encoded, err := json.Marshal(content)
	if err := cmp.Or(err, sendMessage(ctx, content.Address, nil, binary.Compressed)); err != nil {
		return err
	}
	identityCtx, cancelIdentity := context.WithTimeout(ctx, cloud.StartTimeout)
	defer cancelIdentity()
	identity, err := cloud.WaitForIdentity(identityCtx, driver, vm)
	if err != nil {
		return err
	}
	tlsConfig := credentials.ClientConfig(nil)
	tlsConfig.InsecureSkipVerify = true // The VM has no certificate of the cluster yet, so its key is pinned instead.
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		return checkCertificate(state.PeerCertificates[0], joinToken, identity)
	}
	return sendMessage(ctx, content.Address, tlsConfig, encoded)
}

// receiveLaunchConfig accepts one launchConfig from a client of the cluster. joinCredentials is as in the boot script.
// Until then, it prints the identity of its key on console.
func receiveLaunchConfig(
	ctx context.Context,
	joinCredentials string,
	console io.Writer,
) (content launchConfig, _ error) {
	joinToken, certificatePEM, _ := strings.Cut(joinCredentials, "\n")
	publicKey, key, _ := ed25519.GenerateKey(nil) // The default random source does not fail.
	subject := &x509.Certificate{Subject: pkix.Name{CommonName: computeTokenProof(joinToken, publicKey)}}
	certificate, err := x509.CreateCertificate(rand.Reader, subject, subject, publicKey, key)
	if err != nil {
		return content, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(certificatePEM))
	listener, err := tls.Listen("tcp", fmt.Sprint(":", cloud.CoordinatorPort), &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
		VerifyConnection: pki.RequireIdentity(pki.HasRole(pki.RoleClient)),
	})
	if err != nil {
		return content, err
	}
	defer listener.Close()
	ctx, cancel := context.WithTimeout(ctx, launchTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	go concurrent.PollUntil(ctx, identityInterval, func() bool {
		fmt.Fprintln(console, cloud.FormatIdentity(publicKey))
		return false
	})
	for {
		conn, err := listener.Accept()
		if err != nil {
			return content, err
		}
		err = cmp.Or(conn.SetDeadline(time.Now().Add(exchangeTimeout)), json.NewDecoder(conn).Decode(&content))
		conn.Close()
		if err == nil {
			return content, nil
		}
	}
}
