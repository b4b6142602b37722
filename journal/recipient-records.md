# One record for each recipient

## Rule

Each partner's name and each destination has a record of its last filter and its last withdrawal. A job's verdict depends only on those records and on the job's whole list of
destinations, never on which jobs are nearby or on how a watch has divided that list.
