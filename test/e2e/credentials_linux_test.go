package e2e

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/api/hopcopy/v1/hopcopyv1connect"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
	"github.com/hopcopy/hopcopy/test/harness"
)

func listOpenFiles(t *testing.T, pid int) map[string]bool {
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	require.NoError(t, err)
	isOpen := map[string]bool{}
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(descriptor)
		isOpen[target] = true
	}
	return isOpen
}

// readListeners returns the fields of the listening sockets in a table of /proc. They precede the connections,
// which take seconds to read on a busy machine.
func readListeners(path string) (rows [][]string) {
	const listenState = "0A"
	table, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer table.Close()
	lines := bufio.NewScanner(table)
	lines.Scan() // The header.
	for lines.Scan() && strings.Fields(lines.Text())[3] == listenState {
		rows = append(rows, strings.Fields(lines.Text()))
	}
	return rows
}

// listListeningAddresses returns the TCP addresses on which the process listens, and requires that they are on
// loopback.
func listListeningAddresses(t *testing.T, pid int) (addresses []string) {
	isOpen := listOpenFiles(t, pid)
	for _, table := range []string{"tcp", "tcp6"} {
		for _, fields := range readListeners(fmt.Sprintf("/proc/%d/net/%s", pid, table)) {
			if socket := "socket:[" + fields[9] + "]"; isOpen[socket] {
				var host, port uint32
				_, err := fmt.Sscanf(fields[1], "%x:%x", &host, &port)
				require.NoError(t, err)
				address := net.TCPAddr{IP: binary.NativeEndian.AppendUint32(nil, host), Port: int(port)}
				require.True(t, address.IP.IsLoopback(), address.String())
				addresses = append(addresses, address.String())
				isOpen[socket] = false
			}
		}
	}
	return addresses
}

func dialNode(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

func requireTLSRejection(t *testing.T, address string, certificate *tls.Certificate) {
	conn := tls.Client(dialNode(t, address), &tls.Config{
		// The client accepts any server, so that only the server's check can end the handshake.
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
	})
	_, err := conn.Read(make([]byte, 1))
	require.Error(t, err, address)
	require.Regexp(t, "certificate required|unknown certificate authority|bad certificate|connection reset|broken pipe",
		err.Error(), address)
}

// requireUnauthorizedStatus calls a coordinator without a certificate, which it accepts only for health checks.
func requireUnauthorizedStatus(t *testing.T, address string) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	defer client.CloseIdleConnections()
	for path, method := range map[string]string{
		"/": http.MethodGet, "/metrics": http.MethodGet, "/consensus/members": http.MethodGet,
		"/consensus/raft": http.MethodPost,
		"/consensus" + wireconnect.MembershipServiceGetMemberStatusProcedure: http.MethodPost,
		hopcopyv1connect.JobServiceListJobsProcedure:                         http.MethodPost,
		"/" + wireconnect.ControlServiceName + "/":                           http.MethodPost,
	} {
		request, err := http.NewRequest(method, "https://"+address+path, nil)
		require.NoError(t, err)
		response, err := client.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusUnauthorized, response.StatusCode, path)
	}
}

func requireProxyRejection(t *testing.T, address string, target harness.Node) {
	request, err := proto.Marshal(&wire.ProxyRequest{TargetNodeId: target.ID, TargetAddress: target.Address})
	require.NoError(t, err)
	conn := dialNode(t, address)
	_, err = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(request))), request...))
	require.NoError(t, err)
	response, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Contains(t, string(response), "the proxy token is not valid")
}

func TestEveryPortRejectsPeersWithoutTheClustersCredentials(t *testing.T) {
	f := newFixture(t)
	otherAuthority, err := pki.NewAuthority()
	require.NoError(t, err)
	f.generateSource(20*units.MB, 10)
	f.StartCluster("--coordinators", "3")
	process, job := f.startCopy("--max-cost", "1", "--strategy", "direct")

	nodes := f.GetStatus().Nodes
	portCounts := map[string]int{}
	for _, node := range nodes {
		// The identity is one that the node accepts from its own authority.
		identity := pki.Identity{Role: pki.RoleCoordinator, Name: "coordinator-1"}
		if node.Role == "gateway" {
			identity = pki.Identity{Role: pki.RoleGateway, Name: nodes[len(nodes)-1].ID, JobID: job.ID}
		}
		credentials, err := otherAuthority.IssueCredentials(identity)
		require.NoError(t, err)
		certificate, err := tls.X509KeyPair(credentials.PEM(), credentials.PEM())
		require.NoError(t, err)
		for _, address := range listListeningAddresses(t, node.PID) {
			portCounts[node.Role]++
			switch {
			case node.Role == "emulator" && address != node.Address:
				requireProxyRejection(t, address, nodes[0])
			case node.Role == "coordinator":
				requireUnauthorizedStatus(t, address)
				requireTLSRejection(t, address, &certificate)
			default:
				requireTLSRejection(t, address, &tls.Certificate{})
				requireTLSRejection(t, address, &certificate)
			}
		}
	}
	require.Equal(t, map[string]int{"coordinator": 3, "emulator": 2, "gateway": len(nodes) - 4}, portCounts)
	f.requireDone(f.WaitForJob(process, 0))
}
