package hopcopyv1

import "slices"

// maxRemovedKeyCount bounds Omissions.RemovedKeys. A job's report names all keys.
const maxRemovedKeyCount = 5

// AddOmissions returns the sum of x and other, either of which may be nil.
func (x *Omissions) AddOmissions(other *Omissions) *Omissions {
	keys := slices.Concat(x.GetRemovedKeys(), other.GetRemovedKeys())
	return &Omissions{
		ObjectsOmitted:         x.GetObjectsOmitted() + other.GetObjectsOmitted(),
		BytesOmitted:           x.GetBytesOmitted() + other.GetBytesOmitted(),
		ObjectsDeferred:        x.GetObjectsDeferred() + other.GetObjectsDeferred(),
		ObjectsRemovedAtSource: x.GetObjectsRemovedAtSource() + other.GetObjectsRemovedAtSource(),
		ObjectsExisting:        x.GetObjectsExisting() + other.GetObjectsExisting(),
		ObjectsToReplace:       x.GetObjectsToReplace() + other.GetObjectsToReplace(),
		RemovedKeys:            keys[:min(len(keys), maxRemovedKeyCount)],
	}
}

// AddRemovedKey counts an object that the source no longer has.
func (x *Omissions) AddRemovedKey(key string) {
	x.ObjectsRemovedAtSource++
	if len(x.RemovedKeys) < maxRemovedKeyCount {
		x.RemovedKeys = append(x.RemovedKeys, []byte(key))
	}
}
