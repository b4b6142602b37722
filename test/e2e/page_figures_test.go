package e2e

import (
	"crypto/md5"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPageShowsWhatAJobLeftOut(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.destinations = f.destinations[:1]
	f.writeSourceFile("copied", make([]byte, 7000))
	f.writeSourceFile("other", make([]byte, 3000))
	f.StartCluster()

	list := f.writeList(fmt.Sprintf("%x  other\n", md5.Sum(nil)))
	failed := f.runCopy(1, "--max-cost", "1", "--checksums", list)
	b.openURL(f.getPageURL() + "#" + failed.ID)
	b.waitForText("#heading", failed.ID)
	require.Contains(t, b.listTexts("#figures")[0], "7 kB copied, 0 B unchanged")

	require.NoError(t, os.WriteFile(filepath.Join(f.destinations[0], "other"), []byte("the partner's"), 0o644))
	require.NoError(t, os.Symlink("/outside", filepath.Join(f.source, "link")))
	done := f.runCopy(0, "--max-cost", "1", "--existing", "skip")
	evaluateScript[string](b, fmt.Sprintf("location.hash = %q", done.ID))
	b.waitForText("#heading", done.ID)
	require.Contains(t, b.listTexts("#figures")[0], "0 failed, 1 deferred")
	require.Contains(t, b.listTexts("#warnings")[0], "leads outside the copy")
}

func TestCanceledJobCountsNoStagedBytes(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("large", generateBytes(100e6))
	process, job := f.startCopy("--max-cost", "1")
	f.RunJobCommand(0, "job", "cancel", job.ID)
	for _, destination := range f.WaitForJob(process, 1).Destinations {
		require.Equal(t, destination.BytesVerified, destination.BytesDelivered)
	}
}
