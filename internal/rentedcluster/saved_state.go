package rentedcluster

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"os"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
)

// The files of the work store that outlive a coordinator. The spend limit records protect against an outdated one.
const (
	// stateName is an archive of the coordinator's data directory.
	stateName = store.SavedStatePrefix + "state.zip"
	// jobsName is a ListJobsResponse.
	jobsName = store.SavedStatePrefix + "jobs"
	// paidName holds the names of the last coordinators for which a job has paid, one on each line.
	paidName = store.SavedStatePrefix + "paid"
	// profileDirectory holds the profiles that commands have chosen for their jobs.
	profileDirectory = "rented-v1/profiles"
	// livenessName is a livenessRecord.
	livenessName = store.SavedStatePrefix + "liveness"
)

var errNoCoordinator = errors.New("no coordinator is running")

func useStore(ctx context.Context, url string, use func(store.Store) error) error {
	opened, err := backend.Open(ctx, url, store.Options{})
	if err != nil {
		return err
	}
	defer opened.Close()
	return use(opened)
}

// readWorkFile returns nil for a missing file.
func readWorkFile(ctx context.Context, url, name string) (content []byte, err error) {
	err = useStore(ctx, url, func(work store.Store) error {
		if content, err = work.ReadMetadata(ctx, name); errors.Is(err, store.ErrNotFound) {
			return nil
		}
		return err
	})
	return content, err
}

func writeWorkFile(ctx context.Context, url, name string, content []byte) error {
	return useStore(ctx, url, func(work store.Store) error { return work.WriteMetadata(ctx, name, content) })
}

func readPaidNames(ctx context.Context, url string) ([]string, error) {
	content, err := readWorkFile(ctx, url, paidName)
	return strings.Fields(string(content)), err
}

// addPaidName keeps the earlier names, because the machines that rented them may not have run a command since.
func addPaidName(ctx context.Context, url, name string) error {
	const maxNameCount = 4096
	names, err := readPaidNames(ctx, url)
	if err != nil || slices.Contains(names, name) {
		return err
	}
	names = append(names[max(len(names)+1-maxNameCount, 0):], name)
	return writeWorkFile(ctx, url, paidName, []byte(strings.Join(names, "\n")))
}

// saveState encrypts the archive, because the state holds the jobs' keys.
func saveState(ctx context.Context, content launchConfig, directory string, jobs []*hopcopyv1.Job) error {
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	encodedJobs, err := proto.Marshal(&hopcopyv1.ListJobsResponse{Jobs: jobs})
	if err := cmp.Or(err, writer.AddFS(os.DirFS(directory)), writer.Close()); err != nil {
		return err
	}
	url := content.WorkStore.URL
	sealed := deriveStateCipher(content).Seal(nil, nil, archive.Bytes(), nil)
	return errors.Join(writeWorkFile(ctx, url, stateName, sealed), writeWorkFile(ctx, url, jobsName, encodedJobs))
}

func deriveStateCipher(content launchConfig) cipher.AEAD {
	key := sha256.Sum256(append([]byte(stateName), content.AuthorityPEM...))
	block, _ := aes.NewCipher(key[:]) // Neither call fails for a key of this size.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// restoreState leaves directory empty if the archive is missing or corrupt. The jobs are then rebuilt from their limit
// records.
func restoreState(ctx context.Context, content launchConfig, directory string) error {
	sealed, err := readWorkFile(ctx, content.WorkStore.URL, stateName)
	archive, openErr := deriveStateCipher(content).Open(nil, nil, sealed, nil)
	if err != nil || openErr != nil {
		return err
	}
	reader, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	if err != nil {
		return err
	}
	return os.CopyFS(directory, reader)
}
