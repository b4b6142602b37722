package machine

import "time"

const (
	// retentionPeriod is how long a finished job and its work files are kept.
	retentionPeriod         = 30 * 24 * time.Hour
	collectionRetryInterval = time.Hour
)

func (j *job) collectIfExpired() {
	isExpired := isTerminal(j.record.Job.State) && j.m.now.Sub(time.Unix(0, j.record.EndUnixNanos)) >= retentionPeriod
	if isExpired && j.m.now.Sub(j.storage.lastCollection) >= collectionRetryInterval {
		j.storage.lastCollection = j.m.now
		j.m.output.ExpiredJobIDs = append(j.m.output.ExpiredJobIDs, j.id)
	}
}

// HandleCollection forgets an expired job whose work files have been deleted.
func (m *Machine) HandleCollection(jobID string) {
	if j, exists := m.jobsByID[jobID]; exists {
		m.removeJob(j)
		m.deletePrefix(j.formatKey(""))
		m.output.RemovedJobIDs = append(m.output.RemovedJobIDs, jobID)
	}
}
