package bulk

import (
	"errors"
	"io/fs"
	"slices"
)

// other is a run that is not this job's, with every line that it is known to have sent.
type other struct {
	*pool
	// gained is the lines that it has sent since it was met.
	gained map[lineHash]struct{}
	// early is whether it was met before this job's first line. It may then be the same job
	// started twice, so its lines count even after it has finished.
	early    bool
	finished bool
}

func (o *other) has(h lineHash) bool {
	_, listed := o.find(h)
	_, gained := o.gained[h]
	return listed || gained
}

func (o *other) catchUp() error {
	gained, err := o.readGained()
	if o.finished = errors.Is(err, fs.ErrNotExist); o.finished {
		return nil
	}
	for _, h := range gained {
		o.gained[h] = struct{}{}
	}
	return err
}

// meetOthers takes in what other runs have sent since it last looked. The caller is alone in the folder.
func (r *run) meetOthers() error {
	for _, o := range r.others {
		if err := o.catchUp(); err != nil {
			return err
		}
	}
	r.others = slices.DeleteFunc(r.others, func(o *other) bool {
		if o.finished && !o.early {
			delete(r.known, o.First.String())
		}
		return o.finished && !o.early
	})
	notes, err := r.job.folder().unfinished(r.known)
	for _, n := range notes {
		r.known[n.First.String()] = true
		if !r.begun || !slices.Contains(n.ApartFrom, r.own.First) {
			r.others = append(r.others, &other{pool: newPool(n), gained: map[lineHash]struct{}{}, early: !r.begun})
		}
	}
	return err
}
