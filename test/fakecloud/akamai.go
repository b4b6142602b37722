package fakecloud

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
)

// The account has at most one firewall, whose resource name ends in its tag.
const linodeFirewallPrefix = "Linode firewall "

type akamaiAPI struct{ *Cloud }

func (a akamaiAPI) listRoutes() map[string]handler {
	return map[string]handler{
		"GET /akamai/v4/regions/{region}":          a.getRegion,
		"/akamai/v4/networking/firewalls":          a.serveFirewalls,
		"DELETE /akamai/v4/networking/firewalls/1": a.serveFirewalls,
		"GET /akamai/v4/linode/instances":          a.listLinodes,
		"POST /akamai/v4/linode/instances":         a.createLinode,
		"DELETE /akamai/v4/linode/instances/{id}":  a.deleteLinode,
	}
}

func buildLinodeError(status int, reason string) (int, any) {
	return status, object{"errors": []object{{"reason": reason}}}
}

func (a akamaiAPI) getRegion(r request) (int, any) {
	if !slices.Contains(a.config.Regions, "akamai:"+r.PathValue("region")) {
		return buildLinodeError(http.StatusNotFound, "Not found")
	}
	return http.StatusOK, object{"capabilities": []string{"Linodes", "Metadata"}}
}

func (a akamaiAPI) serveFirewalls(r request) (int, any) {
	if r.Method == http.MethodPost {
		a.resources[linodeFirewallPrefix+getText(r.body, "tags")] = getText(r.body, "rules.inbound.ports")
		return http.StatusOK, object{"id": 1}
	}
	var firewalls []object
	for name := range a.resources {
		if tag, isFirewall := strings.CutPrefix(name, linodeFirewallPrefix); isFirewall && r.Method == http.MethodDelete {
			delete(a.resources, name)
		} else if isFirewall {
			firewalls = append(firewalls, object{"id": 1, "label": tag, "tags": []string{tag}})
		}
	}
	return http.StatusOK, object{"data": firewalls, "pages": 1}
}

func describeLinode(vm *VM) object {
	return object{
		"id": vm.id, "label": vm.Name, "region": strings.TrimPrefix(vm.Region, "akamai:"), "type": vm.InstanceType,
		"ipv4": []string{vm.Address}, "tags": []string{"hopcopy-" + vm.ClusterID},
	}
}

func (a akamaiAPI) listLinodes(request) (int, any) {
	var linodes []object
	for _, vm := range a.listExistingVMs("akamai:") {
		linodes = append(linodes, describeLinode(vm))
	}
	return http.StatusOK, object{"data": linodes, "pages": 1}
}

func (a akamaiAPI) createLinode(r request) (int, any) {
	tag := getText(r.body, "tags")
	vm := &VM{
		Name: getText(r.body, "label"), ClusterID: strings.TrimPrefix(tag, "hopcopy-"),
		Region: "akamai:" + getText(r.body, "region"), InstanceType: getText(r.body, "type"),
		BootScript: decodeBase64(getText(r.body, "metadata.user_data")),
	}
	generation := cmp.Or(getText(r.body, "interface_generation"), a.config.LinodeGeneration, "linode")
	firewallField := "firewall_id"
	switch {
	case generation != cmp.Or(a.config.LinodeGeneration, generation):
		return buildLinodeError(http.StatusBadRequest, "the account does not allow this interface_generation")
	case generation == "legacy_config":
	case getField(r.body, "interfaces.public") == nil:
		return buildLinodeError(http.StatusBadRequest, "a booted Linode needs an interface")
	default:
		firewallField = "interfaces.firewall_id"
	}
	if getText(r.body, firewallField) == "1" {
		vm.firewall = linodeFirewallPrefix + tag
	}
	if a.createVM(vm) != nil {
		return buildLinodeError(http.StatusBadRequest, "Account Limit reached. Please open a support ticket.")
	}
	return http.StatusOK, describeLinode(vm)
}

func (a akamaiAPI) deleteLinode(r request) (int, any) {
	vm := a.findVM("akamai:", r.PathValue("id"))
	if vm == nil {
		return buildLinodeError(http.StatusNotFound, "Not found")
	}
	vm.deleteVM()
	return http.StatusOK, object{}
}
