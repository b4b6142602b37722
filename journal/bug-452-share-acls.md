# Bug 452, the remainder: NFSv4 and SMB ACLs are ignored

- **Found by** reading. [The first fix](copy-permissions.md) took a file system without POSIX ACLs for one without any.
- **Symptom.** A `0644` file whose NFSv4 or SMB ACL denies reading got a copy that all can read. A private file's copy could inherit an NFSv4 entry that lets others read it.
- **Fix.** Where POSIX ACLs are unsupported, the source reads `system.nfs4_acl`, or else `system.cifs_acl`. A copy keeps only the read and search bits that the ACL grants to everyone and denies to nobody but the owner.
  An ACL that cannot be read or decoded grants nothing. A destination whose probe file inherits a named reader is treated as one that stores no modes: private keys fail by name, unless the root admits only its owner.
- **Rejected.** Making every copy from a share private needs no decoder, but most NFS sources have only the ACL that their mode implies.
- **Cost.** Up to two more queries for each public file on a file system without POSIX ACLs. A share that admits only a domain's group now gives private copies.
- **Not shown on a real share.** The decoders follow RFC 7530 and the structures of Linux's SMB client, and are tested on encoded examples. macOS ACLs are still not read; that build has never been run.
- **Tests.** `TestShareACLRestrictsTheModeOfACopy`, `TestInheritedNFSEntryExposesFiles`.
- **What failed.** The probe's path was resolved twice, which went unnoticed while its error counted as no ACL. Once an error counted as exposure, every private file failed. `TestOrdinaryFileSystemExposesNoFiles` covers that.
