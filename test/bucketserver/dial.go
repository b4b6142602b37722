package bucketserver

import (
	"context"
	"net"

	"github.com/hopcopy/hopcopy/internal/base/socketio"
)

// DialServer is the DialContext of a proxy, which must forward a reply that precedes the end of its request.
func DialServer(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return socketio.DeferWriteErrors(conn), nil
}
