package cloud

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/fakecloud"
)

func TestPrintedAWSPolicyCannotGrantARoleArbitraryPermissions(t *testing.T) {
	t.Parallel()
	const role = "arn:aws:iam::1:role/hopcopy-cluster-1"
	for _, action := range []string{"iam:CreateRole", "iam:PutRolePolicy"} {
		require.False(t, fakecloud.IsAllowedOnAWS(action, role, ""), action)
		require.False(t, fakecloud.IsAllowedOnAWS(action, role, "arn:aws:iam::aws:policy/AdministratorAccess"), action)
	}
}
