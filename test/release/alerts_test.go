package release_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/admission"
)

func findAlertExpression(t *testing.T, name string) string {
	match := regexp.MustCompile(`(?s)alert: ` + name + `\n.*?expr: ([^\n]*)`).FindStringSubmatch(readRepositoryFile(t, "deploy/prometheus-rules.yaml"))
	if match == nil {
		t.Fatalf("the rules lack %s", name)
	}
	return match[1]
}

func TestMajorityAlertSelectsOnlyJobsOfMembers(t *testing.T) {
	matchers := regexp.MustCompile(`job([=!])~"([^"]*)"`).FindAllStringSubmatch(findAlertExpression(t, "SteadykvMajorityDown"), -1)
	for job, isExpected := range map[string]bool{"steadykv": true, "kube-etcd": true, "backup-site-etcd": true, "steadykv-backup": false, "steadykv-proxy": false, "node": false} {
		isSelected := true
		for _, matcher := range matchers {
			isSelected = isSelected && regexp.MustCompile("^(?:"+matcher[2]+")$").MatchString(job) == (matcher[1] == "=")
		}
		if isSelected != isExpected {
			t.Errorf("job=%q: isSelected=%t, expected %t", job, isSelected, isExpected)
		}
	}
}

func TestDescriptorAlertSubtractsTheReserve(t *testing.T) {
	expression, expected := findAlertExpression(t, "SteadykvFileDescriptorsLow"), fmt.Sprintf("/ (process_max_fds - %d)", admission.ReservedDescriptors)
	if !strings.Contains(expression, expected) {
		t.Errorf("the expression is %q, expected one with %q", expression, expected)
	}
}
