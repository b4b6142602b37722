# Bug 110: three conditions that cannot work were not named

- **Found by** a model that compared the code with the providers' documentation.
- **Symptom.** Another tool's uncommitted Azure blocks failed a key with a bare error code. A hierarchical namespace, and a gateway binary whose dynamic linker the VM lacks, were accepted.
- **Cause.** Nothing checked them.
- **Fix.** The key's failure names the blocks and the remedy. The access check refuses a destination whose Get Account Information reports the namespace. A binary with another interpreter than glibc's is refused before a VM is rented.
- **Rejected.** Deleting those blocks: they may be another program's upload in progress.
- **Cost.** One read at submit.
- **Tests.** `TestUncommittedBlocksOfAnotherToolAreNamedAsTheCause`, `TestHierarchicalNamespaceIsRefusedAsADestination`, `TestBinaryWithAnInterpreterThatTheVMLacksIsRefused`.
