package metrics

import "github.com/weirlog/weir/api"

func (s sink) archive(a *api.ArchiveStatus) {
	s.flag("archive_set", "1 while the log has an archive.", a != nil)
	if a == nil {
		a = &api.ArchiveStatus{}
	}
	s.gauge("archive_position", "The last record that has been uploaded and read back in this epoch.", float64(a.Position))
	s.gauge("archive_lag_seconds", "How long this validator has known of a record that is not archived.", a.LagSeconds)
	s.flag("archive_problem", "1 while a problem with the archive holds retention.", a.Problem != "")
}
