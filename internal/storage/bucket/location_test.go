package bucket

import "testing"

func TestALocationIsSpelledSoThatOtherProcessesFindTheSamePlace(t *testing.T) {
	const here = "s3://vault/weir?endpoint=http://127.0.0.1:1"
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1/")
	for _, c := range [][3]string{
		{"s3://vault/weir/", here + "&region=north", here + "&region=north"},
		{here, "s3://vault/weir", "s3://vault/weir"},
		{"s3://vault/weir", "s3://vault/weir?endpoint=http://127.0.0.1:2", here},
		{"s3://vault/weir", "", here},
		{"file:///new/", "file:///old", "file:///new"},
	} {
		if got := Resolve(c[0], c[1]); got != c[2] {
			t.Errorf("%q, where %q is known, became %q", c[0], c[1], got)
		}
	}
}
