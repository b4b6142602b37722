# Finished jobs
