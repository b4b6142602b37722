# The sender's record
