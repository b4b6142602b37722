package hopcopyv1

import "google.golang.org/protobuf/proto"

// ComputeFilterSize returns the bytes that the destinations' own rules add to the encoded spec.
func (x *JobSpec) ComputeFilterSize() (size int) {
	for _, destination := range x.ListAllDestinations() {
		if len(destination.GetRules()) > 0 {
			size += proto.Size(&Location{Rules: destination.GetRules()})
		}
	}
	return size
}
