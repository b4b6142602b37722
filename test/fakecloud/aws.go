package fakecloud

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

type awsAPI struct{ *Cloud }

type awsRole struct {
	permissionsBoundary, trustPolicy string
	tagKeys                          map[string]bool
}

func (a awsAPI) listRoutes() map[string]handler {
	routes := map[string]handler{
		"POST /aws/EC2/": a.serveEC2,
		"POST /aws/IAM/": a.serveIAM,
		"POST /aws/SFN/": a.serveStates,
		"POST /aws/SERVICE_QUOTAS/": func(r request) (int, any) {
			return http.StatusOK, object{"Quota": object{"Value": a.getQuota(getSignedRegion(r))}}
		},
	}
	for pattern, serve := range routes {
		routes[pattern] = a.authorizeRequests(serve)
	}
	routes["POST /aws/STS"] = a.assumeRole
	return routes
}

// assumeRole returns the account's key, with the requested expiry.
func (a awsAPI) assumeRole(r request) (int, any) {
	duration, _ := time.ParseDuration(r.FormValue("DurationSeconds") + "s")
	expiry := time.Now().Add(cmp.Or(a.config.SessionDuration, duration)).UTC().Format(time.RFC3339)
	var token string
	if a.config.SessionDuration != 0 {
		token = expiry
	}
	return http.StatusOK, fmt.Sprintf("<AssumeRoleResult><Credentials><AccessKeyId>%s</AccessKeyId>"+
		"<SecretAccessKey>%s</SecretAccessKey><SessionToken>%s</SessionToken><Expiration>%s</Expiration>"+
		"</Credentials></AssumeRoleResult>", awsKeyID, bucketserver.SecretKey, token, expiry)
}

// ParseSessionExpiry returns the expiry of the AWS session that has signed request, or zero if it has no token.
func ParseSessionExpiry(request *http.Request) time.Time {
	expiry, _ := time.Parse(time.RFC3339, request.Header.Get("X-Amz-Security-Token"))
	return expiry
}

// deleteResource deletes the resource that is named like the request's path.
func (c *Cloud) deleteResource(r request) (int, any) {
	if !c.hasResource(r.URL.Path) {
		return http.StatusNotFound, object{}
	}
	delete(c.resources, r.URL.Path)
	return http.StatusOK, object{}
}

func (c *Cloud) hasResource(name string) bool {
	_, exists := c.resources[name]
	return exists
}

// getSignedRegion reads the scope KEY/DATE/REGION/SERVICE of the signature.
func getSignedRegion(r request) string {
	return "aws:" + strings.Split(r.Header.Get("Authorization"), "/")[2]
}

func buildEC2Error(status int, code string) (int, any) {
	return status, "<Errors><Error><Code>" + code + "</Code><Message>refused</Message></Error></Errors>"
}

func matchesFilters(r request, values map[string]string) bool {
	for index := 1; r.Form.Has(fmt.Sprintf("Filter.%d.Name", index)); index++ {
		if values[r.FormValue(fmt.Sprintf("Filter.%d.Name", index))] != r.FormValue(fmt.Sprintf("Filter.%d.Value.1", index)) {
			return false
		}
	}
	return true
}

func (a awsAPI) serveEC2(r request) (int, any) {
	var items strings.Builder
	switch region := getSignedRegion(r); r.FormValue("Action") {
	case "DescribeRegions":
		for _, enabled := range a.config.Regions {
			if name, isAWS := strings.CutPrefix(enabled, "aws:"); isAWS {
				fmt.Fprintf(&items, "<item><regionName>%s</regionName></item>", name)
			}
		}
		return http.StatusOK, "<regionInfo>" + items.String() + "</regionInfo>"
	case "DescribeSubnets":
		for _, zone := range []string{"b", "a"} {
			if matchesFilters(r, map[string]string{"default-for-az": "true"}) && slices.Contains(a.config.Regions, region) {
				fmt.Fprintf(&items,
					"<item><subnetId>%s</subnetId><vpcId>vpc</vpcId><availabilityZone>%[1]s</availabilityZone></item>", zone)
			}
		}
		return http.StatusOK, "<subnetSet>" + items.String() + "</subnetSet>"
	case "DescribeInstances":
		for _, vm := range a.vms { // EC2 lists a terminated instance for about an hour.
			id := fmt.Sprint(vm.id)
			state := map[bool]string{false: "running", true: "terminated"}[vm.IsDeleted]
			if vm.Region == region &&
				matchesFilters(r, map[string]string{"tag:Name": vm.Name, "tag:hopcopy-cluster": vm.ClusterID, "instance-id": id}) {
				fmt.Fprintf(&items, "<item><instanceId>%s</instanceId><instanceType>%s</instanceType><ipAddress>%s</ipAddress>"+
					"<instanceState><name>%s</name></instanceState>"+
					"<tagSet><item><key>Name</key><value>%s</value></item></tagSet></item>",
					id, vm.InstanceType, vm.Address, state, vm.Name)
			}
		}
		return http.StatusOK, "<reservationSet><item><instancesSet>" + items.String() +
			"</instancesSet></item></reservationSet>"
	case "GetConsoleOutput":
		vm := a.findVM(region, r.FormValue("InstanceId"))
		if vm == nil {
			return buildEC2Error(http.StatusBadRequest, "InvalidInstanceID.NotFound")
		}
		if r.FormValue("Latest") == "true" { // The buffered output follows only minutes later.
			items.WriteString(base64.StdEncoding.EncodeToString(vm.readConsole()))
		}
		return http.StatusOK, "<output>" + items.String() + "</output>"
	case "RunInstances":
		return a.runInstance(r)
	case "TerminateInstances":
		if vm := a.findVM(region, r.FormValue("InstanceId.1")); vm != nil {
			vm.deleteVM()
		}
		return http.StatusOK, ""
	default:
		return a.serveSecurityGroup(r, "security group in "+region)
	}
}

func (a awsAPI) serveSecurityGroup(r request, name string) (int, any) {
	switch r.FormValue("Action") {
	case "CreateSecurityGroup":
		if a.hasResource(name) {
			return buildEC2Error(http.StatusBadRequest, "InvalidGroup.Duplicate")
		}
		a.resources[name] = ""
	case "AuthorizeSecurityGroupIngress":
		if a.resources[name] != "" {
			return buildEC2Error(http.StatusBadRequest, "InvalidPermission.Duplicate")
		}
		a.resources[name] = r.FormValue("IpPermissions.1.FromPort") + "-" + r.FormValue("IpPermissions.1.ToPort")
	case "DescribeSecurityGroups":
		if a.hasResource(name) {
			return http.StatusOK, "<securityGroupInfo><item><groupId>" + name + "</groupId></item></securityGroupInfo>"
		}
	case "DeleteSecurityGroup":
		if !a.deleteFirewall(name) {
			return buildEC2Error(http.StatusBadRequest, "DependencyViolation")
		}
	default:
		return buildEC2Error(http.StatusBadRequest, "InvalidAction")
	}
	return http.StatusOK, ""
}

func (a awsAPI) runInstance(r request) (int, any) {
	if r.FormValue("NetworkInterface.1.SubnetId") == "a" {
		return buildEC2Error(http.StatusInternalServerError, "InsufficientInstanceCapacity")
	}
	vm := &VM{
		Name: r.FormValue("TagSpecification.1.Tag.2.Value"), ClusterID: r.FormValue("TagSpecification.1.Tag.1.Value"),
		Region: getSignedRegion(r), InstanceType: r.FormValue("InstanceType"),
		BootScript:      decodeBase64(r.FormValue("UserData")),
		firewall:        r.FormValue("NetworkInterface.1.SecurityGroupId.1"),
		isDeletedOnHalt: r.FormValue("InstanceInitiatedShutdownBehavior") == "terminate",
		leaksResources:  r.FormValue("BlockDeviceMapping.1.Ebs.DeleteOnTermination") != "true",
	}
	if a.createVM(vm) != nil {
		return buildEC2Error(http.StatusBadRequest, "VcpuLimitExceeded")
	}
	for _, pending := range a.terminations {
		if pending.isTarget(vm) {
			vm.TerminationTime = pending.instant
		}
	}
	return http.StatusOK, fmt.Sprintf("<instancesSet><item><instanceId>%d</instanceId></item></instancesSet>", vm.id)
}

// serveIAM keeps a role's policy as the value of the resource that is named like its ARN.
func (a awsAPI) serveIAM(r request) (int, any) {
	arn := formatRoleARN(r)
	switch action := r.FormValue("Action"); {
	case action == "CreateRole" && a.hasResource(arn):
		return http.StatusConflict, "<Error><Code>EntityAlreadyExists</Code></Error>"
	case action != "CreateRole" && !a.hasResource(arn):
		return http.StatusNotFound, "<Error><Code>NoSuchEntity</Code></Error>"
	case action == "CreateRole":
		a.resources[arn] = ""
		a.roles[arn] = awsRole{r.FormValue("PermissionsBoundary"), r.FormValue("AssumeRolePolicyDocument"), map[string]bool{}}
		fallthrough
	case action == "TagRole":
		for number := 1; r.Form.Has(fmt.Sprintf("Tags.member.%d.Key", number)); number++ {
			a.roles[arn].tagKeys[r.FormValue(fmt.Sprintf("Tags.member.%d.Key", number))] = true
		}
	case action == "GetRole":
		var tags strings.Builder
		for key := range a.roles[arn].tagKeys {
			fmt.Fprintf(&tags, "<member><Key>%s</Key></member>", key)
		}
		return http.StatusOK, fmt.Sprintf("<GetRoleResult><Role><Arn>%s</Arn><Tags>%s</Tags></Role></GetRoleResult>",
			arn, &tags)
	case action == "DeleteRole" && a.resources[arn] != "":
		return http.StatusConflict, "<Error><Code>DeleteConflict</Code></Error>"
	case action == "DeleteRole":
		delete(a.resources, arn)
	default:
		a.resources[arn] = r.FormValue("PolicyDocument")
	}
	return http.StatusOK, ""
}
