package placement

import "github.com/weirlog/weir/internal/config"

// Tuning is the experiment's settings.
type Tuning = config.Experiment
