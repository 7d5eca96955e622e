package httpapi

import (
	"context"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

var loadSpec = sync.OnceValues(func() (*openapi3.T, error) {
	spec, err := openapi3.NewLoader().LoadFromFile("../../../api/openapi.yaml")
	if err != nil {
		return nil, err
	}
	return spec, spec.Validate(context.Background())
})

func spec(t testing.TB) *openapi3.T {
	t.Helper()
	spec, err := loadSpec()
	check(t, err)
	return spec
}

// checkAgainstSpec checks the status, headers and body of a documented operation.
func checkAgainstSpec(t testing.TB, request *http.Request, a answer) {
	t.Helper()
	item := spec(t).Paths.Value(request.URL.Path)
	if item == nil || item.GetOperation(request.Method) == nil {
		return
	}
	input := &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{
			Request: request,
			Route:   &routers.Route{Spec: spec(t), PathItem: item, Operation: item.GetOperation(request.Method)},
		},
		Status: a.status, Header: a.header, Options: &openapi3filter.Options{IncludeResponseStatus: true},
	}
	if err := openapi3filter.ValidateResponse(context.Background(), input.SetBodyBytes(a.body)); err != nil {
		t.Errorf("%s answered %d, which departs from openapi.yaml: %v", request.URL.Path, a.status, err)
	}
}

func TestSpecListsEveryRoute(t *testing.T) {
	d := open(t, config.Limits{})
	served, documented := map[string]bool{}, map[string]bool{}
	for path, r := range d.routes {
		if path != "/" && !strings.HasPrefix(path, "/ui") {
			served[r.method+" "+path] = r.role == ""
		}
	}
	for path, item := range spec(t).Paths.Map() {
		for method, operation := range item.Operations() {
			documented[method+" "+path] = operation.Security != nil && len(*operation.Security) == 0
		}
	}
	if !maps.Equal(served, documented) {
		t.Errorf("routes, and whether they are public:\nserved     %v\ndocumented %v", served, documented)
	}
}

func TestSpecHasEveryField(t *testing.T) {
	for _, value := range []any{
		api.Batch{}, api.BatchResult{}, api.Page{}, api.Error{}, api.Status{},
		api.Command{}, api.CommandResult{}, api.GatewayPage{}, api.Faults{}, api.OwnLookup{}, api.GatewayMatch{},
		api.CheckIn{}, api.CheckInResult{}, api.ForgetOutbox{}, api.Claim{}, api.Save{}, api.Lease{}, api.ConsumerList{},
	} {
		typ := reflect.TypeOf(value)
		compareFields(t, typ.Name(), typ, spec(t).Components.Schemas[typ.Name()].Value)
	}
}

func compareFields(t *testing.T, path string, typ reflect.Type, schema *openapi3.Schema) {
	switch {
	case typ.Kind() == reflect.Pointer:
		compareFields(t, path, typ.Elem(), schema)
	case typ.Kind() == reflect.Slice && schema.Items != nil:
		compareFields(t, path, typ.Elem(), schema.Items.Value)
	case typ.Kind() == reflect.Struct && typ != reflect.TypeFor[api.Time]() && typ != reflect.TypeFor[api.Cursor]():
		properties := openapi3.Schemas{}
		maps.Copy(properties, schema.Properties)
		for _, part := range schema.AllOf {
			maps.Copy(properties, part.Value.Properties)
		}
		for _, field := range reflect.VisibleFields(typ) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if property, ok := properties[name]; ok {
				compareFields(t, path+"."+name, field.Type, property.Value)
				delete(properties, name)
			} else if !field.Anonymous && name != "-" {
				t.Errorf("openapi.yaml lacks %s.%s", path, name)
			}
		}
		if len(properties) > 0 {
			t.Errorf("openapi.yaml gives %s fields that it does not have: %v", path, slices.Collect(maps.Keys(properties)))
		}
	}
}
