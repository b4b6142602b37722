package hopcopyv1

import (
	"slices"
	"strings"
)

// Name returns the tier as --restore-tier takes it.
func (t RestoreTier) Name() string {
	return strings.ToLower(strings.TrimPrefix(t.String(), "RESTORE_TIER_"))
}

// RestoresArchives reports whether the job restores archived objects.
func (x *Selection) RestoresArchives() bool {
	return x.GetRestoreTier() != RestoreTier_RESTORE_TIER_UNSPECIFIED
}

// IsOffline reports whether the objects cannot be read yet.
func (x *ArchiveVolume) IsOffline() bool { return x.GetState() != RestoreState_RESTORE_STATE_RESTORED }

// AddArchiveVolume adds the counts of added to the element of volumes with its tier and state.
func AddArchiveVolume(volumes []*ArchiveVolume, added *ArchiveVolume) []*ArchiveVolume {
	index := slices.IndexFunc(
		volumes,
		func(v *ArchiveVolume) bool { return v.Tier == added.Tier && v.State == added.State },
	)
	if index < 0 {
		index, volumes = len(volumes), append(volumes, &ArchiveVolume{Tier: added.Tier, State: added.State})
	}
	volumes[index].Objects += added.Objects
	volumes[index].Bytes += added.Bytes
	return volumes
}

// SumOfflineVolumes returns the number and the size of the objects that cannot be read yet.
func SumOfflineVolumes(volumes []*ArchiveVolume) (objectCount, byteCount int64) {
	for _, volume := range volumes {
		if volume.IsOffline() {
			objectCount += volume.Objects
			byteCount += volume.Bytes
		}
	}
	return objectCount, byteCount
}
