//go:build extras && linux

package kubernetes

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	networking "k8s.io/api/networking/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
)

const manifests = "../../deploy/kubernetes"

func readManifest(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join(manifests, name))
	must(t, err)
	return string(text)
}

// decode fails on an unknown, repeated or mistyped field.
func decode(t *testing.T, name string) (objects []runtime.Object) {
	scheme := runtime.NewScheme()
	must(t, errors.Join(core.AddToScheme(scheme), apps.AddToScheme(scheme), policy.AddToScheme(scheme), networking.AddToScheme(scheme)))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	for document := range strings.SplitSeq(readManifest(t, name), "\n---\n") {
		object, _, err := decoder.Decode([]byte(document), nil, nil)
		must(t, err)
		objects = append(objects, object)
	}
	return objects
}

func TestEachManifestFitsTheSchemasAndSelectsItsOwnPods(t *testing.T) {
	files, err := os.ReadDir(manifests)
	must(t, err)
	for _, file := range files {
		var sets []labels.Set
		for _, object := range decode(t, file.Name()) {
			switch o := object.(type) {
			case *core.Service:
				sets = append(sets, o.Spec.Selector)
			case *policy.PodDisruptionBudget:
				sets = append(sets, o.Spec.Selector.MatchLabels)
			case *networking.NetworkPolicy:
				sets = append(sets, o.Spec.PodSelector.MatchLabels)
			case *apps.StatefulSet:
				sets = append(sets, o.Spec.Selector.MatchLabels, o.Spec.Template.Labels)
			case *apps.Deployment:
				sets = append(sets, o.Spec.Selector.MatchLabels, o.Spec.Template.Labels)
			}
		}
		for _, set := range sets {
			if len(set) == 0 || !labels.Equals(set, sets[0]) {
				t.Errorf("%s has the labels %q and %q", file.Name(), sets[0], set)
			}
		}
	}
}

func TestAnEdgesConnectionsFitInItsMemory(t *testing.T) {
	const connectionBytes = 60 << 10 // the most that docs/edge.md gives for one at rest
	for _, object := range decode(t, "edges.yaml") {
		edges, ok := object.(*apps.Deployment)
		if !ok {
			continue
		}
		edge := edges.Spec.Template.Spec.Containers[0]
		for _, arg := range edge.Args {
			if text, ok := strings.CutPrefix(arg, "--max-connections="); ok {
				limit, err := strconv.ParseInt(text, 10, 64)
				if must(t, err); limit*connectionBytes > edge.Resources.Limits.Memory().Value() {
					t.Errorf("%d connections do not fit in %v", limit, edge.Resources.Limits.Memory())
				}
				return
			}
		}
	}
	t.Error("the edges have no limit of their own on connections")
}
