package aws

import (
	"context"
	"crypto/rand"
	"net/http"
	"time"

	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

// EC2 has no termination time, so EventBridge Scheduler terminates each instance, under a role that allows no more.

const (
	rolePolicyName = "terminate-instances"
	// roleBoundaryARN is a policy of AWS that allows only describing, rebooting, stopping and terminating instances,
	// and describing alarms.
	roleBoundaryARN = "arn:aws:iam::aws:policy/CloudWatchActionsEC2Access"
	// rolePropagationTimeout is how long the scheduler may be unable to assume a new role.
	rolePropagationTimeout = time.Minute
)

func formatPolicy(statement cloud.Object) string {
	statement["Effect"] = "Allow"
	return formatJSON(cloud.Object{"Version": "2012-10-17", "Statement": []cloud.Object{statement}})
}

func (d *driver) callIAM(ctx context.Context, action string, input parameters, output any) error {
	input["RoleName"] = d.formatResourceName()
	return d.callQuery(ctx, iamService, globalRegion, action, input, output)
}

func (d *driver) createRole(ctx context.Context) (arn string, err error) {
	trust := cloud.Object{"Action": "sts:AssumeRole", "Principal": cloud.Object{"Service": "scheduler.amazonaws.com"}}
	err = d.callIAM(ctx, "CreateRole", parameters{
		"AssumeRolePolicyDocument": formatPolicy(trust), "Tags.member.1.Key": cloud.ClusterTag,
		"Tags.member.1.Value": d.clusterID, "PermissionsBoundary": roleBoundaryARN,
		"Tags.member.2.Key": regionTrackingTag, "Tags.member.2.Value": "true",
	}, nil)
	if cloud.IgnoreStatus(err, http.StatusConflict) != nil {
		return "", err
	}
	permission := cloud.Object{
		"Action": "ec2:TerminateInstances", "Resource": "*",
		"Condition": cloud.Object{"StringEquals": cloud.Object{"aws:ResourceTag/" + cloud.ClusterTag: d.clusterID}},
	}
	policy := parameters{"PolicyName": rolePolicyName, "PolicyDocument": formatPolicy(permission)}
	if err := d.callIAM(ctx, "PutRolePolicy", policy, nil); err != nil {
		return "", err
	}
	var role struct {
		ARN string `xml:"GetRoleResult>Role>Arn"`
	}
	err = d.callIAM(ctx, "GetRole", parameters{}, &role)
	return role.ARN, err
}

func (d *driver) deleteRole(ctx context.Context) error {
	err := d.callIAM(ctx, "DeleteRolePolicy", parameters{"PolicyName": rolePolicyName}, nil)
	if ignoreCode(err, "NoSuchEntity") != nil {
		return err
	}
	return ignoreCode(d.callIAM(ctx, "DeleteRole", parameters{}, nil), "NoSuchEntity")
}

// prepareScheduler proves with a schedule for no real instance that one can be created, before any VM depends on it.
func (d *driver) prepareScheduler(ctx context.Context, region string) (roleARN string, err error) {
	if roleARN, err = d.createRole(ctx); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, rolePropagationTimeout)
	defer cancel()
	name := "probe-" + rand.Text()
	if err := cloud.RetryWhile(ctx, isRoleUnknown, func() error {
		return d.createSchedule(ctx, region, name, roleARN, "i-00000000000000000", time.Now().Add(time.Hour))
	}); err != nil {
		return "", err
	}
	return roleARN, d.deleteSchedule(ctx, region, name)
}

// isRoleUnknown accepts any ValidationException, because only its message names the role.
func isRoleUnknown(err error) bool { return cloud.HasStatus(err, http.StatusBadRequest) }

func formatScheduleURL(region, name string) string {
	return schedulerService.resolveEndpoint(region) + "/schedules/hopcopy-" + name
}

func (d *driver) createSchedule(
	ctx context.Context, region, name, roleARN, instanceID string, deadline time.Time,
) error {
	return d.buildAPI(schedulerService, region).CallJSON(ctx, http.MethodPost, formatScheduleURL(region, name),
		cloud.Object{
			"ClientToken":           rand.Text(),
			"ScheduleExpression":    "at(" + deadline.UTC().Format("2006-01-02T15:04:05") + ")",
			"FlexibleTimeWindow":    cloud.Object{"Mode": "OFF"},
			"ActionAfterCompletion": "DELETE",
			"Target": cloud.Object{
				"Arn": "arn:aws:scheduler:::aws-sdk:ec2:terminateInstances", "RoleArn": roleARN,
				"Input": formatJSON(cloud.Object{"InstanceIds": []string{instanceID}}),
			},
		}, nil)
}

func (d *driver) deleteSchedule(ctx context.Context, region, name string) error {
	url := formatScheduleURL(region, name) + "?clientToken=" + rand.Text()
	err := d.buildAPI(schedulerService, region).CallJSON(ctx, http.MethodDelete, url, nil, nil)
	return cloud.IgnoreStatus(err, http.StatusNotFound)
}
