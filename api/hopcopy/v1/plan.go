package hopcopyv1

// CountVMs returns the number of VMs in all regions.
func (x *Plan) CountVMs() (total int) {
	for _, count := range x.GetVms() {
		total += int(count)
	}
	return total
}
