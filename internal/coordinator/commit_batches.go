package coordinator

import (
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
)

// maxCommitBytes keeps a commit far below the size and the duration that the replicated state allows.
const maxCommitBytes = 4 << 20

// splitWrites divides writes into commits of about maxBytes at most. All writes of one job share a commit.
func splitWrites(writes []replicated.Write, maxBytes int) (commits [][]replicated.Write) {
	if sumWriteBytes(writes) <= maxBytes {
		return [][]replicated.Write{writes}
	}
	var jobIDs []string
	writesByJobID := map[string][]replicated.Write{}
	for _, write := range writes {
		jobID := storage.ParseJobID(write.Key)
		if writesByJobID[jobID] == nil {
			jobIDs = append(jobIDs, jobID)
		}
		writesByJobID[jobID] = append(writesByJobID[jobID], write)
	}
	freeBytes := 0
	for _, jobID := range jobIDs {
		jobBytes := sumWriteBytes(writesByJobID[jobID])
		if jobBytes > freeBytes {
			commits = append(commits, nil)
			freeBytes = maxBytes
		}
		commits[len(commits)-1] = append(commits[len(commits)-1], writesByJobID[jobID]...)
		freeBytes -= jobBytes
	}
	return commits
}

func sumWriteBytes(writes []replicated.Write) (total int) {
	for _, write := range writes {
		total += len(write.Key) + len(write.Value)
	}
	return total
}
